# BUG-660: a REST catalog call that timed out under a released leader reports no effect

**Finder.** An independent tester (a model) of the fixes.

**Symptom.** 27 of 38 alias creations with status 503 had taken effect.

**Cause.** The fix of BUG-613 tested the context, but gRPC can report the deadline first.

**Fix.** The attempt's own status counts too.

**Test.** `TestCatalogCallIsUnconfirmedIfGRPCReportsTheDeadlineBeforeTheContext` failed without the fix.

**Cost.** None.
