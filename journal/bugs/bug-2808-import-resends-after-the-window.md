# BUG-2808: an import resent a write after the resend window

**Finder.** The project's own list of limits.

**Symptom.** With a long `--retry-timeout`, or a last attempt that began near its end, a write could be applied again after the logs had forgotten its key. Shown in a package test.

**Cause.** The retries knew nothing of that window.

**Fix.** The attempts end 4.5 minutes after the start of the first that may have been applied. A refusal by the proxy, as under backpressure, starts no such period. A first version ended all retries then, which would have made a long `--retry-timeout` useless under compaction debt.

**Test.** `TestImportRepeatsOnlyARefusedWriteAfterTheResendWindow`.

**Cost.** An import ends in a longer outage of its proxy, and must be run again.
