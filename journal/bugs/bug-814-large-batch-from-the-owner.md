# BUG-814: a large chunk ended both query nodes

**Finder.** An independent tester (a model) of overload.

**Symptom.** 32 upserts of 12 MB queued during a bucket stall of 3 s. Both query nodes then ended under an `RLIMIT_DATA` of 600 MiB, as do those of a3fa6a5.

**Cause.** A read from a log's owner reserved memory for three copies of 4 MiB, but got at least the shard's records of one chunk, up to 64 MiB.

**Failed attempts.** In each, the reader stated a size limit, and the owner declined a larger batch. An independent tester (a model) of write bursts found the fault of the first, which was reverted.

| Source of a declined batch | Crashes | Reads on nodes of 1 GiB |
| --- | --- | --- |
| The bucket, or after 2 s the owner, as the only such read | None in 4 runs | They failed as stale with a slow, unreachable or paused bucket. |
| The same after 1 s, and then without a wait for a minute | None in 2 runs | They still failed with the paused bucket, for an unknown reason. |
| The owner at once, as the only such read | One node in 2 runs | Not run |

A first version of the fix used new request fields. An owner of a3fa6a5 refuses those, so a node without the bucket became stale. They are now gRPC metadata.

**Fix.** For a chunk with over 4 MiB of the shard's records, the owner returns only their sizes. The reader reserves one copy, or its whole limit, and fills it in parts of 1 MiB, four at a time.
All parts must come from one term. Nothing waits for the bucket.

**Result.** No node crashed in three runs, or in six of the first version. Reads on nodes of 1 GiB succeeded with a slow, unreachable or [paused](bug-840-reads-without-a-flush.md) bucket.
With the unreachable one, they also succeeded when the owners or the query nodes ran a3fa6a5.

**Tests.** `internal/storage/wal/batch_parts_test.go`.

**Cost.** A chunk of 64 MiB takes 66 calls instead of one, and the owner copies it once more. Throughput was not measured.

**Limit.** A released owner ignores the metadata, and sends the chunk in one response.
