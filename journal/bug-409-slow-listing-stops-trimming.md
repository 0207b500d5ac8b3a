# BUG-409: A slow listing stopped trimming

**Finder:** an independent tester (a model) of the log.

**Symptom.** A relay delayed listings across deleted chunks by 12 s, as the delete markers of a versioned bucket can. No flushed chunk was deleted again.

**Cause.** A failed listing from the first sequence was repeated instead of the short one from the last trim point.

**Fix.** After 15 s, the trim finds the first remaining chunk by a binary search of GETs, and lists from there. That also works for a new leader. The next full scan follows after 10 minutes.

**Test.** `TestTrimContinuesWhileAListingOfDeletedChunksTimesOut`. No real versioned store was used.

**Cost.** While full scans time out, a chunk that a lagging listing or an interrupted trim has missed stays in the bucket. No reader uses it.

**Remains.** If the leader fails between a new collection's records and its directory entry, the objects stay until an operator purges them
(`TestKnownBugInterruptedCreationLeavesObjects`). An outdated directory leaves the same objects. A "being created" mark in the record was considered, and not built: a leader of an
earlier release would not clear it, and one outdated directory would then delete a collection with rows.
