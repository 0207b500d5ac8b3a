# BUG-313: one large or interrupted PUT blocked a log

**Finder.** Independent testers (models) of the log and of outside services.

**Symptom.** One insert of 58 MiB over a link of 4 MiB/s stopped all writes indefinitely.

**Cause.** A PUT had a fixed timeout of 5 s plus 1 s per MiB, and its hedge took half of the bandwidth, so both timed out every time.

**Fix.** Each timeout halves the assumed rate, down to 64 KiB/s, and delays the hedge by the transfer time at that rate. Small chunks keep their timing.

**Test.** `TestLargeChunkIsCreatedOverASlowLink` fails without the fix.

**Cost.** After timeouts in an outage, a stalled attempt of a large chunk is abandoned later.

**Remaining.** On MinIO, the loss of an owner's host during a PUT stops the log for 30 s. MinIO locks the key until it gives up on the connection. The successor must fence
exactly that key, because the PUT may still succeed and be acknowledged, and no reader passes a gap. So the log's format permits no fix. The tester measured 11 s with `MINIO_IDLE_TIMEOUT=10s`.
