# BUG-720: a permit counted a replica that the proxies could not reach

**Finder.** A model, in a review of the fix of [BUG-619](bug-619-unreachable-replacement-counts.md).

**Symptom.** The leader reached both query nodes, and the proxies only one. That one got its permit, and reads then failed.

**Cause.** Only the leader's own call was evidence that a replica is reachable.

**Fix.** Each proxy reports the query nodes of its routing to which it has no connection. A node gets no permit while it is some proxy's only connected replica of a shard. A proxy that reaches no replica
of the shard blocks nothing. A node that has just begun to serve counts only after the proxies have reported on the routing that has it, or after 5 s.

**Tests.** `TestPermitTakesNoProxyItsOnlyConnectedReplica`, `TestRestartedReplicaCountsOnlyAfterTheProxiesHaveTriedIt` and `TestPoolListsOnlyRoutedNodesWithoutAConnection`.

**Cost.** A wave of query nodes can start one report of the proxies later, which is 250 ms. That was not timed.

**Limits.** A route that drops packets silently counts until the connection's keepalive fails. Proxies of earlier releases report nothing.
