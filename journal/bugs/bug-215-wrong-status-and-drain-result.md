# BUG-215: `status` offered a rollback after the commit, and `node drain` returned without a permit

**Finders.** Independent testers (models) of the upgrade and of client histories.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `rollback_allowed` was true 8 s after a generation 2 write. | A leader without the bucket reported its last known armed gate. | `status` fails with `UNAVAILABLE` while it cannot read an armed gate. | `TestArmedGateIsNotReportedWithoutTheBucket` |
| `node drain` exited with 0 for a paused node that was the last of its role. | A node that one status omitted, or that had restarted, counted as stopped. | The command fails for such a node, after it has waited for the others. | `TestDrainNodesRepeatsALostRequestAndFailsForARestartedNode` |
| `upgrade plan` advised only the upgrade during a rollback. | The cluster does not store a direction. | With both generations running, it names the nodes for each direction. | `TestPlanOfAMixedClusterNamesTheNodesOfBothDirections` |

The second test replaces `TestDrainNodesRepeatsALostRequestAndSkipsARestartedNode`, which asserted the success.

**Cost.** `node drain` can fail for a node that has also received SIGTERM, if it exits between two polls.

**Not changed.** `converted` is true before an upgrade, which is its documented meaning: no file is older than the write generation.
The metric `segue_rollback_allowed` has the leader's last known gate.
