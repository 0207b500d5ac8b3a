# BUG-814: a large chunk ended both query nodes (open)

**Finder.** An independent tester (a model) of overload.

**Symptom.** 32 upserts of 12 MB queued during a bucket stall of 3 s. Both query nodes then ended under an `RLIMIT_DATA` of 600 MiB, as do those of a3fa6a5.

**Cause.** A read from a log's owner reserved memory for three copies of 4 MiB, but got at least the shard's records of one chunk, up to 64 MiB.

**Failed attempts.** In each, the reader stated a size limit, and the owner declined a larger batch. An independent tester (a model) of write bursts found the fault of the first, which was reverted.

| Source of a declined batch | Crashes | Reads on nodes of 1 GiB |
| --- | --- | --- |
| The bucket, or after 2 s the owner, as the only such read | None in 4 runs | They failed as stale with a slow, unreachable or paused bucket. |
| The same after 1 s, and then without a wait for a minute | None in 2 runs | They still failed with the paused bucket, for an unknown reason. |
| The owner at once, as the only such read | One node in 2 runs | Not run |

**Untried.** Chunks of 16 MiB passed the script twice. They lower the [throughput of every log](log-throughput.md) and do not bound one large request, and were not run on a slow store.
An owner could instead stream a large batch record by record, which needs one copy.

**Test.** `TestKnownBugBatchFromTheOwnerExceedsItsReservation`.
