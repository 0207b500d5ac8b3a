# BUG-116: The loss of a log's last chunks was silent

**Finder:** an independent tester (a model) of the documented limits.

**Symptom.** Three chunks, 10 s old, were deleted while the nodes were down. Strong reads then lacked acknowledged rows, and neither `check` nor `repair` found damage.

**Cause.** The only second record of a log's end was in the leader's memory.

**Fix.** The owner acknowledges a chunk only after it has stored an end above it. A successor stores one above its fence before it acknowledges a resend of an earlier chunk. Each search for the end in the bucket
starts at the stored end, so a takeover, a reader and `check` all meet the gap. Earlier releases ignore the counters, and an outdated one is still a lower bound. A PUT of the end that takes 3 s causes backpressure, like that of a chunk.

**Failed attempts.** The first fix stored the end every 2 s. A second tester (a model) showed that it lacked a last write when the owner gave up the log. With that write,
the last 2 s of a crashed owner were still uncovered.

The next version overwrote one key for each chunk. In a versioned MinIO bucket, a key with 13,500 versions had 7 MB of metadata, and its median PUT took 40 ms against 11 ms for a new key. A busy log writes that many in
5 minutes. So `shadows/log-ends/<log>` now gets only the first end of each term and of each 1,024 sequences, and names the counter under `trim/ends/` that gets the others.

**Rejected.** If the two PUTs ran in parallel, a crash could store only the end, and an intact log would count as damaged.

**Tests.** These fail with the periodic write: `TestStoredEndRevealsLostLastChunks`, which now kills the owner directly after the acknowledgement, `TestWriteIsNotAcknowledgedUntilTheEndIsStored`,
`TestSuccessorAcknowledgesNoChunkOfItsPredecessorUntilTheEndIsStored`, `TestStoredEndsOfALongLogOverwriteNoKeyWithoutBound` and `TestOwnerReplacesADamagedStoredEnd`.
Four tests of latency on simulated time, in `batch_test.go` and `reservations_test.go`, expect one more PUT. `TestRetriedPutSendsIdenticalBytesAndReadsBack` and `pauseAfterPut` inject their faults only into a chunk's PUT.

**Cost.** Two PUTs for each chunk instead of one, and one more LIST per trim. The table has the median and range of three alternating runs on 32 cores, with a store latency of 15 ms (p50) and 120 ms (p99).

| Load | Before | After |
| --- | --- | --- |
| One REST client, 200 sequential upserts: p50 | 22 ms (20 to 22) | 44 ms (44 to 46) |
| `bench --scenario headline --rows 3000000 --search-rate 1000 --warmup 3s --baseline 15s --tail 2s --until restarted`: write p99 | 256 ms (239 to 265) | 298 ms (290 to 337) |

`bench` marks those runs as not valid, because they end before the conversion.

**Limit.** The loss is silent if the bucket loses the counter too, or if an owner of an earlier release wrote the chunks.
