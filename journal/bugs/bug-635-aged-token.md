# BUG-635: a stalled REST delete removed replaced rows beside a released owner

The fix of [BUG-112](bug-112-late-rest-writes.md) caused it; no release had it.

**Finder.** An independent tester (a model) of that fix.

**Symptom.** With a log owner of a3fa6a5, a stalled delete by filter removed 20 of 458 rows that no longer matched.

**Cause.** The proxy replaced its token with the one that it had requested for the stall's start. That owner ignores the age. Its current token counts appends that are not yet
logged, so the read missed them and the condition did too.

**Fix.** The proxy keeps the older of the two tokens. If their terms differ, the request conflicts.

**Test.** `TestOwnerThatIgnoresTheTokenAgeDoesNotHideAnUnloggedWrite` fails without the fix.

**Cost.** None.
