# BUG-2330: a log owner with a slow path to the store kept its logs

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** With 2.5 s for each of one owner's store requests, the median write took 4.8 s, and `status` showed no fault.

**Cause.** A log counts as stalled only after a PUT of 3 s, and the leader's probes do not use the store.

**Fix.** Each log node reports the durations of its polls of the cluster record. One is ejected if its last 4 all took 4 times as long as the second slowest of its peers' last 12, and 20 ms more. [The options](../control/stalled-nodes.md).

**Tests.** `TestLogNodeWithASlowPathToTheStoreLosesItsLogs` and `TestStoreLatencyIsLowAfterOneFastPollAndHighAfterTwoSlowOnes`.

**Cost.** No further request. The rule needs a peer of 0.8.0, and does not see a path on which only large uploads are slow. Workers and query nodes are not judged by it.

**Regression, never released.** An independent tester (a model) of the fix showed that a node whose requests were refused at once was the fastest peer, so the healthy node was ejected.
A failed poll now counts like a timeout (`TestPromptRefusalsAreNoLowStoreLatency`).
