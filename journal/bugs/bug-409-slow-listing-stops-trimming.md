# BUG-409: A slow listing stopped trimming

**Finder:** an independent tester (a model) of the log.

**Symptom.** A relay delayed listings across deleted chunks by 12 s, as the delete markers of a versioned bucket can. No flushed chunk was deleted again.

**Cause.** A failed listing from the first sequence was repeated instead of the short one from the last trim point.

**Fix.** After 15 s, the trim finds the first remaining chunk by a binary search of GETs, and lists from there. That also works for a new leader. The next full scan follows after 10 minutes.

**Test.** `TestTrimContinuesWhileAListingOfDeletedChunksTimesOut`. No real versioned store was used.

**Cost.** While full scans time out, a chunk that a lagging listing or an interrupted trim has missed stays in the bucket. No reader uses it.

## An interrupted creation

**Symptom.** If the leader failed between a new collection's records and its directory entry, the objects stayed until an operator purged them.

**Cause.** An outdated directory leaves the same objects, so the next leader kept them.

**Fix.** The record has a mark until just before the acknowledgement: a digest of the ID, the leader's epoch and the first files. The next leader flushes such a collection, and purges it if the digest
still matches. A plain mark was rejected: a leader of an earlier release would not clear it, and a client can write as soon as the directory lists the collection. The epoch covers the first case, and the flush the second.

**Tests.** `TestNextLeaderDeletesTheObjectsOfAnInterruptedCreation` and `TestOutdatedDirectoryIsNotTakenForAnInterruptedCreation`. A creation now stores its record's shadow at once, so
`TestCollectionWhoseRecordHasNoCopyCanBeDroppedAndPurged` also deletes that.

**Cost.** Two more PUTs for each creation and restore.

**Remains.** The collection is listed as dropped, as before, if the next leader is of an earlier release, stops before the purge, or first compacts the restored files.
