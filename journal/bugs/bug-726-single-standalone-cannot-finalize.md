# BUG-726: a single standalone node was refused `finalize` for good

**Finder.** An independent tester (a model) of roles and permits.

**Symptom.** After two quick restarts under new IDs, the only node was refused with `has 1 of 2 serving replicas`, also after another restart.

**Cause.** The stored assignment named two of its IDs, which looked like two nodes. Since the fix of [BUG-621](bug-621-finalize-with-dead-standalone-node.md), the supposed loss survived restarts.

**Fix.** The assignment records whether two query nodes have run at the same time. Only then does a lost one count. In an assignment of an earlier release, two IDs still mean two nodes.

**Test.** `TestSingleStandaloneNodeFinalizesAfterSeveralRestartsWithNewIDs`.

**Cost.** A node that was replaced with an overlap and without a decommission cannot be told from a lost peer. The refusal names the remedy, a lower replica count.
