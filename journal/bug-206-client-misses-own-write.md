# BUG-206: a client misses its own write

**Finder:** independent testers (models) of the clients and of earlier leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A Node search with `ConsistencyLevelEnum.Strong` was stale in up to 140 of 300 calls. | The SDK takes 0 for absent, and sends the collection's level. Captured requests with that level, with none and with `'Bounded'` are the same 138 bytes. | A Node search with its collection's level runs as Strong. |
| pymilvus missed its write when it read by an alias. | It keeps the timestamp of its last write per name. | A read with a timestamp and without a level runs as Strong if the collection has an alias. |

**Rejected option.** Remembering each client's writes in the proxy fails as soon as its next request reaches another proxy.

**Tests:** `TestNodeSearchWithTheLevelOfItsCollectionIsStrong`, `TestReadWithoutALevelIsStrongIfTheCollectionHasAnAlias`.

**Cost.** These reads need a read index, and so the log's owner; not measured. `'Eventually'` in Node and `"Bounded"` in pymilvus avoid that.

**Remaining.** For 5 s after a write, a read under a name that a rename has given since, or by name after the last alias was dropped, has no timestamp of that write. That was not reproduced.
