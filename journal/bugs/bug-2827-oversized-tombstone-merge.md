# BUG-2827: a tombstone merge above 4 GiB of keys failed each time

**Finder.** A developer (a model), in the fix of [BUG-110](bug-110-column-offsets.md).

**Symptom.** By reading, the merge was planned again with the same inputs after each backoff, so the shard's tombstone files grew in number. Nothing was lost.

**Cause.** A merge has one output, whose keys are limited to 4 GiB, and the planner did not know that.

**Fix.** After a failure, the planner takes only the smallest files whose keys certainly fit, and keeps all of their tombstones. A manifest does not state the size of the keys, so the bound is the lower of the field's maximum length per key and 16 times the file.
That is too high for a first attempt, which it would keep from filtering.

**Test.** `TestFailedTombstoneMergeIsPlannedAgainWithKeysThatFitIntoOneFile`. No cluster has run such a merge.

**Cost.** An oversized merge still fails once.

## A write that is slower than its reservation (tried, and reverted)

**Symptom.** Other writes of its keys starved a delete by filter whose second read took over 2 s.

**Cause.** Its [reservation](bug-316-starved-delete.md) ended first. Other writes already asked for twice their delay, up to 10 s. A delete did not, because its first read is a scan, and says nothing of the second.

**Attempt (b17aeb52).** From its second conflict on, a delete asked for twice its last read, if that took under 10 s. Released owners already honour the request.

In a simulation, reads of 3 s and 9 s were then logged at their third attempt.

**Why it is reverted.** An independent tester (a model) ran three overlapping deletes whose reads took 5 s. Their reservations queued in series, so upserts through a healthy proxy missed a timeout of 10 s in 3 of 3 runs, and none without the change. With reads of 7 s, one waited 18 s. A refusal of the slow call is better than a timeout of the others.

**Still open.** A write whose read needs over 2 s, or whose PING over 10 s, can starve. A client that slow is refused also without contention, since the proxy waits 10 s for it.
Renewing a reservation while its proxy lives was rejected: one slow client would block a key without bound, and a revocation, which waits for every reservation of its collection, fails after 15 s.
`TestKnownBugWritesOfItsKeyStarveAVerySlowWrite` is an expected failure.
