# BUG-665: the limit of unflushed rows stopped the reads of many small collections

**Finder.** An independent tester (a model) of the operator's tools. It is a regression of the fix of BUG-302.

**Symptom.** With 1 GiB per query node, and 2.8 MiB written to each of 150 collections, 61 and 77 of 150 searches failed as stale.

**Cause.** A node requested the flush of one collection at a time, with a pause of 0.5 s. That freed about 4 MiB/s, while its replicas waited.

**Fix.** A node requests concurrent flushes of its largest collections, enough to return to half of its limit. The pause is per collection.

**Test.** `TestEnoughCollectionsAreFlushedConcurrently`, which fails if only one flush is requested. On a cluster, 87 of 150 searches failed before the fix, and none after it.

**Cost.** More small flushes on a node with little memory. Not measured.

**Later.** [BUG-730](bug-730-reads-at-the-unflushed-limit.md) covers a slow store, and a collection whose flush fails.
