# BUG-2311: after long defaults were added, a compaction ended every worker

**Finder.** An independent tester (a model) of the limits.

**Symptom.** Workers of 1 GiB ended in the compaction of 1.2 million rows with four added defaults of 256 bytes.

**Cause.** The paddings of [BUG-2310](bug-2310-added-defaults-end-query-nodes.md). Besides, a worker cut its segments by the stored size of its inputs, so one output had up to 1 GiB of defaults. By reading, nulls of fixed width did the same: one has a bit in a file, and 8 bytes in a worker.

**Fix.** The size of a row includes its paddings, on the worker and in the leader's estimate. A segment also ends once its decoded scalars have twice the target size. A flush keeps the paddings of its records as repeated rows.

**Tests.** `internal/role/worker/padding_memory_test.go`. In the finder's case, the workers peaked at 532 and 371 MiB.

**Cost.** A collection with many null numbers gets segments below the target size.
