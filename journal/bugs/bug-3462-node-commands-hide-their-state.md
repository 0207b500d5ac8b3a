# BUG-3462: `node drain --cancel` and `node decommission` hid their state

**Finder.** The developer (a model) of the rollout's fixes.

**Symptom.** By reading: a cancellation succeeded for a node that had received SIGTERM and went on draining. A decommission waited without a message while shards lacked replicas. After the loss of all coordinators, neither command said that its requests remain.

**Cause.** The commands did not read the returned status, or reported only a node's own blocker.

**Fix.** The cancellation fails and names those nodes, the wait names the shards, and that error names the cancellation.

**Test.** `TestDrainCancellationFailsForANodeThatKeepsDraining`, `TestDecommissionRepeatsALostRequestAndWaitsForTheReplicasOfALostNode`.

**Cost.** None.
