# BUG-3301: a collection that could not load failed every trial

**Finder.** An independent tester (a model) of restarts under load, before the release of the trial.

**Symptom.** One search per second of a collection with a missing file kept two idle query nodes from their drain permits for good.

**Cause.** The proxy counted each refusal as a missed call of the node, and marked the node as late.

**Fix.** Only a refusal for overload and a cancellation count. A cancellation counts only if another replica has answered. The first fix also counted one in the second half of a call's time,
and a second tester showed that searches which always exceed their client's deadline then blocked an idle node's permit for good. With the present rule that permit takes 2 s. A peer that is too slow still shows in the returned calls and the waits.
A replica that does not serve blocks the permit through its shard's replica count.

**Test.** `TestOnlySignsOfOverloadCountAsFailedCalls` and `TestCancellationCountsAsAFailedCallOnlyIfAnotherReplicaHasAnswered`.

**Cost.** None.
