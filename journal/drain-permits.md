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
