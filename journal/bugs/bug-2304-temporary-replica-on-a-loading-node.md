# BUG-2304: a temporary replica went to a loading node

**Finder.** An independent tester (a model) of restarts under load.

**Symptom.** With 250 million rows, both temporary replicas went to nodes that still loaded their own shards, and neither served in time.

**Cause.** The target was the node with the lowest modelled use, which a loading node has by construction.

**Fix.** A target serves all its shards and has no drain request. If only waiting nodes have room, the target's own permit waits. [The prediction](../control/permit-prediction.md) has the measurements.

**Test.** `TestCopyGoesOnlyToANodeThatServesAndIsNotAboutToRestart` and `TestHolderOfALoadingCopyRestartsAfterTheNodeThatWaitsForIt`.

**Cost.** In a restart of all nodes, the first temporary replica waits for the first restarted node.
