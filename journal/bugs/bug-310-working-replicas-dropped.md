# BUG-310: routing and placement dropped working replicas before others served

**Finders.** Independent testers (models) of the upgrade and of other testers' leads.

**Cause.** The leader took a missing report for the absence of a node or shard.

| Symptom | Fix | Test |
| --- | --- | --- |
| Searches failed when query nodes lost only the leader, or reached a new etcd late. | The leader and the proxies keep a shard's previous addresses until a replica serves. | `TestRoutingKeepsASilentReplicaUntilAnotherServes` |
| Writes failed while a new leader knew no log node. | An assignment without an owner keeps the previous owner. | `TestAssignmentWithoutAnOwnerKeepsThePreviousOwner` |
| Reads failed when etcd was replaced during a split. | A node's first reports list the shards of its last directive, from which the leader restores a serving parent. | `TestNewLeaderWithoutAnAssignmentKeepsTheServingParentOfASplit` |
| Of 8 query nodes that started 20 s after the coordinators, the first two got every shard. | The grace period counts only while a query node is live. | `TestQueryNodesKeepTheirReplicasWhileAllAreDown` |

A previous address cannot cause a wrong answer, because replicas and owners prove their own freshness.
`TestIndexChannelIsDialedAgainAndClosedWithTheOwnersLastLog` now moves its logs to another owner instead of to none.

**Cost.** If all query nodes are replaced by nodes with new IDs, loading starts up to `--crash-grace-period` later. Released nodes do not list their shards.
