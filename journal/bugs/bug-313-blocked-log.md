# BUG-313: one large or interrupted PUT blocked a log

**Finder.** Independent testers (models) of the log and of outside services.

**Symptom.** One insert of 58 MiB over a link of 4 MiB/s stopped all writes indefinitely.

**Cause.** A PUT had a fixed timeout of 5 s plus 1 s per MiB, and its hedge took half of the bandwidth, so both timed out every time.

**Fix.** Each timeout halves the assumed rate, down to 64 KiB/s, and delays the hedge by the transfer time at that rate. Small chunks keep their timing.

**Test.** `TestLargeChunkIsCreatedOverASlowLink` fails without the fix.

**Cost.** After timeouts in an outage, a stalled attempt of a large chunk is abandoned later.

**Remaining.** On MinIO, the loss of an owner's host during a PUT stops the log for 30 s. MinIO locks the key until it gives up on the connection. The successor must fence
exactly that key, because the PUT may still succeed and be acknowledged, and no reader passes a gap. So the log's format permits no fix. The tester measured 11 s with `MINIO_IDLE_TIMEOUT=10s`.

**Proof.** Let the stalled PUT have key N. Until MinIO answers for N, a successor cannot tell a dead sender from a slow one, whose chunk will be created. Every released reader applies N before N+1, and
a released successor fences the first absent key. So a write above N cannot be read, and acknowledging it would lose it if N stays absent. Only a new log format could skip N.

**Rejected for reads.** Since [BUG-116](bug-116-lost-last-chunks.md), the stored end is above every write that a current owner has acknowledged, so it could serve as a read index without a GET of N. But a reader cannot
tell that from the outdated counter of a released owner or of a damaged bucket, and would answer a strong read without acknowledged rows.
