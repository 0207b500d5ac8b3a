# BUG-639: keyed writes stalled or failed after a planned restart

The fix of [BUG-104](bug-104-forgotten-request-ids.md) caused it; no release had it.

**Finder.** An independent tester (a model) of that fix.

**Symptom.** After the handover of a log with 14,573 untrimmed chunks, writes with an idempotency key failed after 15 s.

**Cause.** They waited until the successor had read the index of every untrimmed chunk.

**Fix.** An owner writes a checkpoint of the request IDs of each 256 chunks. A successor reads those, in parallel with the last chunks, and reads chunks only where a checkpoint is missing.

**Test.** `TestTakeoverOfALongLogReadsCheckpointsInsteadOfItsChunks` fails without the checkpoints. `TestTakeoverOfALongLogWaitsOnlyForRecentChunks` now stalls their reads too.

**Cost.** One PUT and one DELETE per 256 chunks, and one LIST per trim.

## A log without checkpoints

Released owners write no checkpoints, so the first takeover from one still reads every untrimmed chunk, 256 at a time. A keyed write failed at 40,000 chunks and a simulated store latency of 100 ms.

**Fix.** The owner's refusal states how many chunks it has loaded, and each increase restarts the proxy's timeout of 15 s.

**Tests.** `TestKeyedWriteOutlastsTheTakeoverOfALongLogWithoutCheckpoints` replaces the expected failure. `TestKeyedWriteFailsIfATakeoverMakesNoProgress` guards the timeout.

**Cost.** Such a write waits for the reads, once per log and upgrade. It cannot be admitted sooner, because any of those chunks may have its first attempt. Released proxies still give up after 15 s.
