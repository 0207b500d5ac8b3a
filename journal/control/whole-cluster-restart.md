# The restart of a whole cluster

**Problem.** After SIGKILL of all servers, which started again 1 s later with their disks, the full-size cluster answered no search for 21 s. The target is 8 s, of which a query node's load may take 3 to 4.

**Method.** 15 nodes as processes on a shared 32-core host (load average 20 to 25), with 4 logs, S3's latency, and so few rows that a load takes no time. One client writes, and two search. The times are seconds from the kill, from the nodes' logs and the clients' first successes.

| Event | 0.7.0, two runs | With the change below, three runs | Waits for |
| --- | --- | --- | --- |
| The processes start | 1.0 | 1.0 | |
| The first and the last node have passed their checks | 3.4 to 4.0 | 1.3 to 2.0 | About ten requests to the bucket in sequence, for the first node and then for the others |
| A coordinator leads | 3.9, 4.0 | 2.0 to 2.3 | 1 s without a renewal of the dead leader's lease, seen twice; then 0.3 to 0.4 s for the epoch and the catalog |
| Nodes have directives, and the public ports are open | 3.9, 4.0 | 2.0 to 2.4 | Nothing: every registered node has already reported |
| The last log is active | 5.4, 5.6 | 3.6 to 3.9 | The fence, and 1.1 s for the dead owner's lease |
| First bounded search | 5.1, 5.9 | 3.4, 4.1, 3.9 | The replay of the log |
| First strong search | 5.4, 5.9 | 3.8, 4.1, 3.9 | The same |
| First write | 5.4, 5.7 | 4.0, 3.9, 3.7 | The takeover |

## The one needless wait

We expected the leases, the election or the settling period. It was the [proof of the bucket](node-identity.md). A starting node asks up to three registered nodes, and skips those whose address a later process has taken.
But it listed them once, before most successors had registered. Those successors accept connections, and answer only after their own proof. So all nodes waited for each other until the timeout of 2 s.

| Option | Result |
| --- | --- |
| Refuse connections until the checks have passed | Not built. A second process with the same ID takes a closed port for a dead predecessor, so two that start together would both run. |
| Answer probes before the checks | Not built. The caller would take the unchecked successor for the checked node that it has listed. |
| A shorter timeout | Not built. It would never succeed with a slow bucket. |
| **List the registrations every 200 ms during a probe, and start again once none of its peers is left** | Chosen. It gains 1.7 s by itself, and changes no rule. |

`TestProbeEndsWhenALaterProcessHasTheAddressOfItsVerifyingPeer` covers it.

## With rows and traffic

1.5 million rows in 2 shards of 2 replicas, and 800 searches/s from the opening of the public ports; load average 27 to 47. No search failed. The second column also has the faster load of the query nodes.

| | 0.7.0, three runs | All changes, four runs |
| --- | --- | --- |
| First answer, s from the kill | 5.9 to 6.1 | 4.0 to 4.6 |
| The backlog is answered | 6.1 to 6.5 | 4.2 to 4.9 |
| Calls that loading nodes [refused](../bugs/bug-2323-unserved-shard-multiplies-calls.md) | 143,000 to 193,000 | 372 to 588 |
| CPU seconds of the proxies until the first answer | 5.8 to 8.1 | 1.2 to 1.5 |
| CPU seconds of the query nodes in the [next 5 s](../search/cold-traffic.md) | 3.6 to 4.2 | 2.6 to 2.9 |

## The limit, and what remains

A query node has its assignment 2.3 s after the kill, against a limit of about 1.5: the second of downtime, and the requests that prove the bucket and take an epoch. The takeovers end 1.5 s later, and so within a load of 3 s.
The outage at full size should be 2.3 s and the load of each shard's faster replica, for the slowest shard. It was not run at that size here.

Three waits are kept:

- **The dead owner's lease.** A takeover cannot tell a dead owner from one that is cut off, and still answers strong reads.
- **A dead node's registration, if no process takes its address.** It expires 4 to 6 s after the kill. Until then it may be a running node whose bucket is the real one. So one machine that starts late, or new addresses, delay all nodes by up to that.
- **The second observation of the leader's silent lease.** Revoking it because its address has a new process would gain at most 0.2 s.
