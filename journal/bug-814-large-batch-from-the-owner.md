# BUG-814: a large chunk ended both query nodes

**Finder.** An independent tester (a model) of overload.

**Symptom.** 32 upserts of 12 MB queued during a bucket stall of 3 s. Both query nodes then ended under an `RLIMIT_DATA` of 600 MiB, as do those of a3fa6a5.

**Cause.** A read from a log's owner reserved memory for three copies of 4 MiB, but got at least the shard's records of one chunk, up to 64 MiB.

**Fix.** The reader states a limit in the call's metadata: a third of its record memory, and at least 16 MiB. The owner declines a larger batch, which then comes from the bucket, in one copy and with an exact
reservation. If the bucket has not supplied it after 2 s, the reader takes its whole limit for owners' batches, and asks without the metadata.

**Rejected option.** Chunks of 16 MiB also passed the script twice, but lower the [throughput of every log](log-throughput.md), and do not bound one large request.

**Result.** No node crashed in four runs, one with a stall of 20 s.

**Test.** `TestLargeBatchComesFromTheOwnerOnlyWithoutTheBucketAndAlone`.

**Cost.** Such a batch arrives 250 ms and a download later. No chunk of 64 MiB exceeds the limit of a node with 3.2 GiB.

**Limits.** A released owner ignores the metadata. A batch between 4 MiB and the stated limit still exceeds its reservation.
