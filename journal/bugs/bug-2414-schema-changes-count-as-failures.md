# BUG-2414: schema changes halted a healthy upgrade

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** Six added fields and dropped partitions halted `upgrade run`, although no call failed.

**Cause.** An attempt that the proxy repeated after `ErrStaleName` counted as a failure.

**Fix.** Such an attempt is not counted.

**Test.** `TestOnlyFailuresThatReachAWaitingClientOfAValidCallAreCounted`.

**Cost.** None.

**Limit.** A call whose every attempt meets another change is not counted either.
