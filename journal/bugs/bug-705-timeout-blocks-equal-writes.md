# BUG-705: one client timeout made later equal deletes fail

The fix of [BUG-111](bug-111-unkeyed-resends.md) caused it; no release had it.

**Finder.** An independent tester (a model) of that fix.

**Symptom.** A delete by filter of pymilvus exceeded its timeout, and was logged. Each new process with that filter then got an unknown outcome, and deleted nothing.

**Cause.** Only a successful write got a delivery notice, although no SDK resends a call after a timeout or an unknown outcome.

**Fix.** Every part that may be logged gets a notice, when the client acknowledges a PING after the end of the call.

**Test.** `TestWriteWithAnUnknownOutcomeGetsADeliveryNotice` fails without the fix.

**Limit.** A client that exits at its timeout can close the connection before that PING. So the proxy now [ends the call before that timeout](bug-103-late-catalog-calls.md#a-timeout-blocked-every-rerun).
