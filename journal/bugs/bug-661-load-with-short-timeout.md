# BUG-661: a repeated load with a short timeout fails without the leader

**Finder.** An independent tester (a model) of the fixes.

**Symptom.** `load_collection(timeout=2)` failed on a loaded collection.

**Cause.** The fix of BUG-652 always waited for 3 s.

**Fix.** It waits for at most half of the call's remaining time.

**Test.** `TestLoadWithoutALeaderReturnsBeforeAShortDeadline` failed without the fix.

**Cost.** None.
