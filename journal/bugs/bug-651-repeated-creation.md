# BUG-651: an unchanged creation is refused after an upgrade from the first release

**Finder.** An independent tester (a model) of the fixes. No release had this bug.

**Symptom.** The error named `partitionkey.isolation`, the description or the level.

**Cause.** The fix of BUG-209 compared attribute bytes, which that release stored differently.

**Fix.** False equals absent, and that release's labels count.

**Test.** `TestCreationThatTheFirstReleaseServedCanBeRepeated` failed without the fix.

**Cost.** None.
