# BUG-2413: cancelled and invalid calls halted a healthy upgrade

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** A storefront that cancelled one search in four halted `upgrade run`. The same counter feeds the alert `SegueRequestsFailing`.

**Cause.** The proxy counted every error of an admitted read or write.

**Fix.** It omits invalid calls and those whose client has cancelled. A gRPC client also cancels at its own deadline, just before the server's, and a release that hangs must still count. So a cancellation in the second half of the timeout is a failure. The alert's rule is unchanged.

**Test.** `TestOnlyFailuresThatReachAWaitingClientOfAValidCallAreCounted`, `TestReadThatItsClientCancelsIsNoFailure`.

**Cost.** A successful call has up to three more comparisons with nil.

**Regression, never released.** An independent tester (a model) of the fix saw `upgrade run` succeed while all 32 REST writes timed out. Without a deadline, a timeout equals a cancellation, so such a write is now a failure
(`TestCancelledWriteWithoutADeadlineIsAFailure`). Such a read is still not counted, but its search enters the p99.
