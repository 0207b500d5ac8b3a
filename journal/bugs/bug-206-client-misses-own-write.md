# BUG-206: a client misses its own write

**Finder:** independent testers (models) of the clients and of earlier leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A Node search with `ConsistencyLevelEnum.Strong` was stale in up to 140 of 300 calls. | The SDK takes 0 for absent, and sends the collection's level. Captured requests with that level, with none and with `'Bounded'` are the same 138 bytes. | A Node search with its collection's level runs as Strong. |
| pymilvus missed its write when it read by an alias. | It keeps the timestamp of its last write per name. | A read with a timestamp and without a level runs as Strong if the collection has an alias. |

**Rejected option.** Remembering each client's writes in the proxy fails as soon as its next request reaches another proxy.

**Tests:** `TestNodeSearchIsStrongWithAnyCachedLevel`, `TestReadWithoutALevelIsStrongIfTheCollectionHasAnAlias`.

**Cost.** These reads need a read index, and so the log's owner; not measured. `"Bounded"` in pymilvus avoids that. [BUG-752](bug-752-node-cached-level.md) made every Node search Strong.

**Former names.** With the log delayed by 0.2 s, pymilvus still missed its write in 8 of 10 reads after a rename, and in 9 of 10 after the last alias was dropped. Such reads now also run as Strong
for 5 s after a proxy has seen the collection lose a name, or has first seen it, and none missed (`TestReadWithoutALevelIsStrongAfterItsCollectionLosesAName`).

**New aliases.** A client could create an alias, write through it, and read by name on a proxy that did not know the alias yet. A proxy now concludes that a collection has no alias only from
names under 0.5 s old, which it polls every 0.25 s. `create_alias` and `alter_alias` return 0.56 s after their barrier, which is their added cost. A write that is concurrent with that call is not covered.
The tests are `TestReadWithoutALevelIsStrongBeforeItsProxyKnowsOfAnAlias` and `TestAliasCreationReturnsAfterEarlierNamesHaveExpired`.

**Unseen aliases.** An independent tester (a model) of histories paused a proxy while an alias was created, used and dropped, and the next read there missed the write. A proxy whose names were
0.5 s old at a change now assumes that every collection has just lost a name (`TestReadWithoutALevelIsStrongAfterItsProxyMayHaveMissedAnAlias`).
