# BUG-206: a client misses its own write

**Finder:** independent testers (models) of the clients and of earlier leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A Node search with `ConsistencyLevelEnum.Strong` was stale in up to 140 of 300 calls. | The SDK takes 0 for absent, and sends the collection's level. Captured requests with that level, with none and with `'Bounded'` are the same 138 bytes. | A Node search with its collection's level runs as Strong. |
| pymilvus missed its write when it read by an alias. | It keeps the timestamp of its last write per name. | A read with a timestamp and without a level runs as Strong if the collection has an alias. |

**Rejected option.** Remembering each client's writes in the proxy fails as soon as its next request reaches another proxy.

**Tests:** `TestNodeSearchWithTheLevelOfItsCollectionIsStrong`, `TestReadWithoutALevelIsStrongIfTheCollectionHasAnAlias`.

**Cost.** These reads need a read index, and so the log's owner; not measured. `'Eventually'` in Node and `"Bounded"` in pymilvus avoid that.

**Former names.** With the log delayed by 0.2 s, pymilvus still missed its write in 8 of 10 reads after a rename, and in 9 of 10 after the last alias was dropped. Such reads now also run as Strong
for 5 s after a proxy has seen the collection lose a name, or has first seen it, and none missed (`TestReadWithoutALevelIsStrongAfterItsCollectionLosesAName`).

**Remaining.** A client can create an alias, write through it, and then read by name on another proxy that does not know the alias yet
(`TestKnownBugReadWithoutALevelIsStrongBeforeItsProxyKnowsOfAnAlias`). Preventing that needs a wait of 5 s in each alias change, which was not attempted.
