# BUG-2403: `upgrade run` returned decommissioned nodes to service

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** Nodes that `node decommission` had released got replicas again, without a message. Switching them off left 14 of 16 shards under-replicated.

**Cause.** A rollout cancels the drain of each node on its target, to undo an interrupted rollout in the other direction. A restart also ends a decommission.

**Fix.** `upgrade run` and `upgrade rollback` refuse while one of their nodes is decommissioned, also if that begins during the run, and never cancel a decommission.
Skipping such nodes was rejected: an outdated one blocks the finalization, and the run would start one again that the operator switches off.

A plain `node drain` is still cancelled, and the run now prints that. The leader does not know who has requested a drain, and a leader of 0.6.0 refuses a request with a new field.

**Test.** `TestRolloutNeverReturnsADecommissionedNodeToService`, `TestRolloutReportsTheDrainsThatItCancels`.

**Cost.** A rollback needs one more command if a decommissioned node still runs.
