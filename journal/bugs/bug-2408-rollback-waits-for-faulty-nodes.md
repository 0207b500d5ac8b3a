# BUG-2408: a rollback never replaced nodes that all had a fault

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** Every query node of the new release lost the bucket, and the rollback waited without end.

**Cause.** A faulty replica counts toward no permit, so each node waited for the other. Faulty nodes of the other roles had the same rule.

**Fix.** For the rollback of a faulty node, the other faulty nodes count, with the usual margins. The bucket must still work for the leader. An upgrade, the only replica of a shard and a leader before 0.8.0 keep the old rule; the command then halts after `--start-timeout` and names the node.

**Test.** `TestRollbackRestartsFaultyNodesOneAtATimeWhileAnotherServes`, `TestRollbackThatCannotContinueHaltsAndNamesTheCause`.

**Cost.** While one node restarts, a faulty one answers alone.
