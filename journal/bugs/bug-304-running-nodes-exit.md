# BUG-304: every running node exited because of the store or of another etcd

**Finders.** Independent testers (models) of outside services, of the upgrade and of the documented limits.

## Symptoms and causes

| Trigger | Result | Cause |
| --- | --- | --- |
| The store answers 403, and etcd is down for 8 s | 10 of 10 nodes exit | The checks after each registration took a refusal by the store for wrong flags. |
| etcd's name leads one running node to an empty etcd, while the old one runs | All others exit with 77 | That node rebound the bucket without a claim. |
| A node starts with a wrong etcd while the coordinators are down | All others exit with 77 | Its claim lasted 4 s, and they polled every 5 s. |

## Fix

- A node that serves retries every failed check, except a refusal by the gate and a bucket of another cluster.
- A node that has been bound never exits because of etcd. It drops its connections, so that the name is resolved again, and retries.
- Elections, listings and ownership keys are etcd transactions on the condition that etcd has the ID in the cluster record.
  Another etcd therefore acts like an unreachable one. Before, a standby could win an election there.
- A running node that finds another etcd also files a claim. Any node that still reaches the recorded etcd rejects it.
- Every role polls the cluster record at least every 2 s.

Letting only coordinators rebind was considered: one coordinator on a wrong etcd would still cut off all others. A claim of 12 s would
delay each start on an empty etcd.

## Tests

`TestARunningNodeRegistersAgainAfterTheStoreHasRejectedIt`, `TestARunningNodeReplacesEtcdOnlyIfNoOtherNodeReachesIt`,
`TestEveryRoleReviewsAClaimBeforeItsTimeout` and `TestAnEtcdWithAnotherIDElectsNobodyAndHoldsNoValue`.

Two tests asserted the causes, and were replaced:

| Old | New |
| --- | --- |
| `TestRunningNodesAdoptAnEmptyEtcdWithoutWaiting` | `TestRunningNodesAdoptAnEmptyEtcdAfterOneClaim` |
| `TestRestartedNodesTakeOverAndAPausedNodeOfTheOldEtcdExits` | `TestRestartedNodesTakeOverAndAPausedNodeStopsUsingTheOldEtcd` |

## Cost and remainder

Running nodes adopt an empty etcd 4 s later. Each node other than a coordinator sends 0.3 more GETs per second. `EtcdClaim` has a new
field, which released nodes ignore. Those still rebind at once, and still exit.
