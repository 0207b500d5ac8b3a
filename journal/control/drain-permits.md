# Drain permits: grant, hand over, deliver

## Problem

An operator sends SIGTERM to every node at once. The cluster must restart in few waves, fail no search, and stall writes
as little as possible, while the coordinator that decides is itself among the nodes.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| What a permit counts against | A budget of unavailable nodes per role. It does not know which nodes share a shard. | Replicas that are reported as serving. A restarting node is absent from that count until it serves again, so a permit needs no release. |
| When to decide | On each request. A log would move to a node whose SIGTERM arrives 10 ms later, and move again. | After 100 ms without a new request, at most 500 ms. |
| Log nodes per wave | Half. Counting handovers gives two per log either way, and more waves when the role changes. | All but one; the one with the most logs stays. |
| Log handover | Two phases in the coordinator: unassign, wait, assign. | One change of assignment. The successor asks the old owner for its release itself. |
| The leader's permit | Delivered by the leader as it resigns. It could stop before a successor exists. | Stored in etcd, and delivered by the successor. |
| etcd or the bucket is down | Keep granting. | No grants: a node that stops cannot start again without both. |

## Measurements

On one 32-core host shared with other work, with 10,000 rows and no load, one run each:

| Case | Result |
| --- | --- |
| 60 query, 16 data, 8 index nodes, 2 proxies and 2 coordinators, 15 shards with 4 replicas | Restarted in 2.8 s: query nodes in two waves, and 1.3 s of waiting for the second proxy |
| A log owner is killed | The next write took 1.1 s |
| A log owner is paused | The next write took 3.1 s, of which 1.5 s is the silence timeout |
| The leader is killed | Writes unaffected; status answered after 1.4 s |

## What went wrong

- The proxy's warm-up second was first modelled as "not ready". A node that is not ready gets a permit without a check,
  so the only proxy could have left during its first second. Warm-up is now a separate flag.
- To save that second after a failover, a new leader treated every proxy as warm. In a real upgrade the leader changes
  just as the first proxy returns, and the second proxy left 0.4 s after it.
- A node counted as a blocker of `finalize` while it had a stream. A paused process keeps its stream open, so it would
  have blocked beyond its lease. It now counts while it is registered or reporting.
- Logs were rebalanced, and taken from silent owners, during an etcd outage. A takeover without a release cannot finish
  then, so it could only stop writes that were working. Logs now stay until the outage ends or the stream breaks.
- A status call through a proxy to a paused leader took 15 s, although a standby led after 2 s. The operator client now
  bounds each attempt of a status or drain call.

## Capacity

A permit counted replicas, not their load: with two replicas, the remaining node took twice its searches. The planner now predicts each
node's utilization from the reported CPU use. These are results of the planner's model (`TestCopiesLowerThePeakOfARestartUnderLoad`),
with 12 nodes and two replicas, as steps (waves and rounds of copies) and the highest utilization. No real cluster was measured, because
the local nodes share one host and are exempt.

| Shards, mean utilization | Counting replicas | Copies wherever they fit | Only copies that end the overload | And waiting for room (chosen) |
| --- | --- | --- | --- | --- |
| 24, 30% | 2, 60% | 2, 60% | 2, 60% | 2, 60% |
| 24, 45% | 2, 90% | 6, 79% | 6, 79% | 6, 79% |
| 120, 45% | 2, 90% | 7, 85% | 7, 85% | 7, 85% |
| 120, 55% | 2, 110% | 8, 110% | 8, 110% | 10, 83% |

The first two attempts gained nothing at 55%: the first nodes took all the room for copies, and the others, finding none, restarted
without. They now wait until those copies are dropped.

With one shard per node at 50%, no node can take a copy, and the restart still reaches 100% in two waves. Restarting one node at a time
was rejected for that case: every search visits every shard, so it would be as slow, for six times as long.

## The resulting rules

SIGTERM or `seguectl node drain` requests a permit. The coordinator grants as many at once as these rules allow:

- At most a quarter of a shard's replicas, or one, restart at a time, and one keeps serving. While none serves, every loaded one stays.
- No proxy loses its only connection to the replicas of a shard. Log nodes and serving query nodes wait until each proxy in etcd has reported to the current leader.
- At most a quarter of the proxies, or one, restart at a time. One that reaches fewer shards or logs than another counts as restarting.
- Every capability keeps a ready node without a fault.
- The remaining query nodes have the capacity, or `--restart-timeout` has passed.
- etcd and the bucket have just accepted a write, so that the node can start again.

`seguectl status` names the rule that blocks a node. Before the node may stop, its logs move and the proxies stop routing to it; each of those waits ends after 5 s.

- A log node that was drained by `seguectl` and still runs takes the logs again while no other one works. It keeps them for 10 minutes after a running owner has failed, unless it stops.
- Such a query node serves every shard while no other one runs, and keeps its replicas until another serves them.
- A permit belongs to one process. The next process with that ID starts without one.
- A restart moves no data, unless a shard needs a temporary copy. The node keeps its replicas for `--restart-timeout` (2 minutes) after its permit, and it
  counts as missing until it serves them again. After the timeout they are loaded elsewhere. To remove a node,
  decommission it.
- With one replica, the shard is first loaded on another node, and that copy is dropped after the restart. Up to half
  of the query nodes restart at a time, so the others need room for twice their usual data.
- The only node of a capability never gets a permit. Start a second one, or accept the outage: a second SIGTERM or a
  SIGINT stops a node at once. A `standalone` node needs a permit only if other nodes with its capabilities run at its SIGTERM.
- `seguectl node drain --cancel ID` returns a drained node to service, unless it has received SIGTERM.
