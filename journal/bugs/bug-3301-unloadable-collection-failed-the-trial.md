# BUG-3301: a collection that could not load failed every trial

**Finder.** An independent tester (a model) of restarts under load, before the release of the trial.

**Symptom.** One search per second of a collection with a missing file kept two idle query nodes from their drain permits for good.

**Cause.** The proxy counted each refusal as a missed call of the node, and marked the node as late.

**Fix.** Only a refusal for overload and a cancellation count. A cancellation does not if its read has failed in the first half of the call's time, since the client or another shard has caused it (a lead of the same tester, not reproduced on processes). A replica that does not serve blocks the permit through its shard's replica count.

**Test.** `TestOnlySignsOfOverloadCountAsFailedCalls` and `TestCancellationCountsAsAFailedCallOnlyIfTheNodeWasSlow`.

**Cost.** None.
