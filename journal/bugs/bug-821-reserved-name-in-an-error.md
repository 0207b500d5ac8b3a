# BUG-821: a resend's error has an internal name

**Finder.** An independent tester (a model) of repeated writes.

**Symptom.** A resend after a drop was told that its first attempt went to collection `"~dropped/49/"`, which no call accepts.

**Cause.** Two messages printed the former target's name in the directory, which is a reserved one after a drop.

**Fix.** Both say `the dropped collection with ID 49`.

**Test.** `TestErrorOfAResendOmitsTheReservedNameOfADroppedTarget`.

**Cost.** None.
