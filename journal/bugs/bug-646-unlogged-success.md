# BUG-646: an abandoned write undid an upsert that had succeeded without a write

**Finder.** An independent tester (a model) of the order of writes.

**Symptom.** A delayed delete by filter removed a row that its client had since upserted through a new connection. No release had this fault.

**Cause.** The fix of [BUG-111](bug-111-unkeyed-resends.md) acknowledged a possible resend whose rows were in place without logging it, so nothing conflicted with the abandoned attempt.

**Fix.** Such a call is logged, on the condition that its rows are still in place.

**Test.** `TestSuccessfulResendOfPymilvusIsLogged` fails without the fix.

**Cost.** One write of unchanged rows.
