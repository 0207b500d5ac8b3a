# BUG-309: a node that nobody could reach kept its role

**Finders.** Independent testers (models) of the upgrade, of outside services and of other testers' leads.

**Cause.** Only a node's outbound connections were evidence of its health.

| Symptom | Fix | Test |
| --- | --- | --- |
| An unreachable leader kept its etcd lease, so nothing failed over. | It resigns after 20 s in which fewer than half of the other registered nodes report, if a standby is registered and etcd and the bucket work. | `TestUnreachableLeaderResigns` |
| An unreachable owner kept its logs, and every write failed. | The leader calls each log node and coordinator every 3 s. After two failures, `status` names the node, and its logs move 30 s later. | `TestLogsLeaveAFaultyOwnerForAsLongAsItIsFaulty` |
| An unreachable first node was the only witness, so no other node started. | After 8 s, a starting node sends its probe's key through etcd, and gets the answer there. | `TestANodeStartsAlthoughItsOnlyWitnessIsUnreachable` |

Skipping an unreachable witness would admit a node on a copy of the bucket.

**Cost.** Those calls, and one read of etcd per second on each coordinator.

## An owner that only the proxies cannot reach

It kept its logs. Each proxy now calls each log node every 3 s, and reports two consecutive failures, which `status` shows. The logs move 30 s later, but only if the proxies that miss another log node
are a proper subset of those that miss the owner. So a move takes the writes from no proxy. Proxies of earlier releases report nothing.

**Tests.** `TestLogsMoveOnlyToANodeThatMoreProxiesReach`, `TestAProxyReportsALogNodeAfterTwoFailedProbes`, and the case `owner_unreachable_for_proxies_keeps_log`.
