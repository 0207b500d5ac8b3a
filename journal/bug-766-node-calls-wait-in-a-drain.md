# BUG-766: in a drain, one slow call of Node delays the others

**Finder.** An independent tester (a model) of the fix of BUG-765.

**State.** Open. No fix was attempted. The fix of BUG-765 stays, since that bug duplicated rows.

**Symptom.** Beside a delete of about 4 s, a proxy's restart failed 14 of 266 and 26 of 261 searches with a timeout of 1 s. a3fa6a5 failed none.

**Cause.** A shutdown ignores Node's new streams, and refuses them only when the last open call ends.

**Left to try.** Serve new calls until those that were open at the shutdown have ended. A slow write that starts late could then be cut off at the end of the drain's 8 s.

**Test.** `TestKnownBugShutdownWithIdleGoAwayDelaysLaterCalls`.
