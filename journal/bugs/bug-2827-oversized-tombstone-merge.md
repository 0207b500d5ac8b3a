# BUG-2827: a tombstone merge above 4 GiB of keys failed each time

**Finder.** A developer (a model), in the fix of [BUG-110](bug-110-column-offsets.md).

**Symptom.** By reading, the merge was planned again with the same inputs after each backoff, so the shard's tombstone files grew in number. Nothing was lost.

**Cause.** A merge has one output, whose keys are limited to 4 GiB, and the planner did not know that.

**Fix.** After a failure, the planner takes only the smallest files whose keys certainly fit, and keeps all of their tombstones. A manifest does not state the size of the keys, so the bound is the lower of the field's maximum length per key and 16 times the file.
That is too high for a first attempt, which it would keep from filtering.

**Test.** `TestFailedTombstoneMergeIsPlannedAgainWithKeysThatFitIntoOneFile`. No cluster has run such a merge.

**Cost.** An oversized merge still fails once.

**Still open under this ID.** A write that is slower than its [reservation](bug-316-starved-delete.md) can starve. A longer reservation would let a dead proxy block its keys as long. No fix was tried.
`TestKnownBugWritesOfItsKeyStarveAVerySlowWrite` is an expected failure.
