# BUG-700: the local cluster skipped the restart of an exited node

The fault was in the test harness and `segue-dev`, not in a server.

**Finder.** A developer, in one run of `TestEachKindOfTokenRotatesWithRollingRestarts`.

**Symptom.** The test hung with "proxy-1 exited with status 0". That hang was not reproduced; the fault below gives the same message.

**Cause.** A process counted as exited only as a zombie with one thread. While its parent reaps it, Linux reports the state X, and then no thread. So it seemed to run again,
and `StartNode` launched nothing. It reported the old exit, and the other proxy never got its drain permit.

**Fix.** Both states count as exited.

**Test.** `TestExitedProcessIsNotRunningWhileItIsReaped` failed in 3 of 3 runs without the fix.

**Cost.** None.
