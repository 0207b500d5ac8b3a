# Slow machines

**Problem.** A hedge covers a slow query node. Nothing covered a proxy or a log owner: on separate machines, 50 ms more on one of them took the p99 from 20 ms to 150 and to 100.

## Who measures

| Option | Result |
| --- | --- |
| Each proxy's own search latency | Not built. It depends on the requests of its clients, and says nothing of a log owner. |
| The proxies' round trips to the log nodes, as a matrix | Not built. It needs a new report from every proxy, and a second rule to tell a slow row from a slow column. |
| The leader's round trip to each proxy and log node | Chosen. One empty call each 300 ms, which earlier releases answer too. A slow leader sees all nodes as equally slow. |

The rule takes the second lowest of 8 samples, so that a pause, or a saturated host's noise, ejects nothing. It therefore misses a machine that is slow for only a part of its calls, as with a moderate share of stolen time.

An ejected node has no load and may look fast, so it returns only after 30 s. Fewer than half of a role are ejected. One of two is the exception, since two log nodes are the default.
A proxy obeys only while it has a stream to the leader: nobody else would notice that its peers have stopped.

**Result.** One run of `slow` with 300,000 rows and 500 searches/s, on a busy host. The proxy and the log owner were ejected within 3 s of their delays. The log owner's delay took the p99 to 106 ms for one 2 s sample.
The worst window from 10 s after a fault had 18.5 ms, beside a baseline p99 of 19.3 ms.

### Several noisy machines

In the second run with 101 million rows, three of four proxies had delays of a few seconds, and the leader ejected one of them over 100 times in 7 minutes. Each of the three stayed a candidate for 30 s after a delay,
and each pass gave the only ejection to the candidate with the highest latency at that moment, even to one of 4 ms.

An ejection now moves only to a node that is slow itself while the ejected one is not, or is 4 times slower. And once another node has recovered within the last 30 s, a node must stay slow for 5 s more: such short delays end before its clients have moved.
In a simulation of three nodes with delays of 1 to 5 s every 4 to 12 s, 10 seeds had 284 to 344 ejections in 10 minutes before, and one each afterwards. The two parts were not measured separately, nor on separate machines.

**Cost.** Among noisy peers, a lasting delay is ejected after 7 s instead of 2 s. It takes longer if most peers are delayed meanwhile, since the node is then no outlier: over 10 s in at least one of those seeds, and under 20 s in all.

## A slow query node in a restart

With 101 million rows on separate machines, a restart failed 24,620 searches. One node had 1.9 of its 8 cores stolen, and used 3.2 cores for 27% of its shard's traffic, while its peer used 3.4 for the rest.
The capacity rule added the two, predicted 6.6 of 8 cores, and let the peer stop. At its own cost per read, the slow node needed 12.

| Option | Result |
| --- | --- |
| Subtract the stolen time from the cores | Not enough: 6.6 of 6.1 cores is a small excess, and most of the slowdown was in the CPU time per read. |
| CPU time of the process per read | Rejected. It includes merges and the log, so a node with few reads looks slow, and nodes with other shards cannot be compared. |
| Wall-clock time of small reads, against the fastest replica of the same shard | Chosen. It includes stolen time, and needs two atomic additions per shard and read. |

The model also spread a shard's demand evenly. The slow node then stayed overloaded beside a copy, so no copy was made. It now spreads by speed, as the proxies do.
A node keeps its estimate through its own restart, because its peer's permit is decided as soon as it serves. A new leader has none for a node that is down.

This was tested in simulations with those figures, and not again on separate machines.

## The resulting rules

### Capacity during a restart

Before a query node gets its permit, the leader spreads that node's CPU use over the other replicas of its shards. It scales that use by each node's slowdown: how much longer its small reads take than those of the fastest replica of the same shard, stolen time included. If one would exceed 80% of its `GOMAXPROCS`, the shards first get
temporary replicas on nodes with spare cores, or the permit waits for running restarts. If neither helps, it waits only while one would exceed 100%. After `--restart-timeout`, it is granted.

Nodes that advertise the same host are assumed to share their cores, and never wait for each other. The rule covers neither proxies nor memory.

### Faulty nodes

A node that runs but cannot perform its role keeps serving what it has. `seguectl status` shows its fault, and an outage of etcd or the bucket as the leader's.

| Fault | Detected after | Consequence |
| --- | --- | --- |
| It cannot read or write the bucket | About 10 s | It loses its tasks, and gets no task, replica or log. Its logs move after 30 s. |
| The leader cannot connect to a log node, a standby or a query, data or index node. It calls a query node only when it connects, before a permit, and while no proxy reaches it. | 3 to 12 s | It gets no log or task, gets a replica only if no other node can serve that shard, and counts towards no drain permit. Its logs move after 30 s. |
| The leader cannot use the bucket, and a standby can | About 30 s | It resigns. If it owns logs, they move 5 s later. |
| A standby lacks the bucket or accepts no connection, and another is healthy | As above | It declines one election. |
| Proxies cannot connect to a log node | At once for a new node, otherwise within 6 s; `status` takes 6 to 9 s | If only some or none of them, and no other proxy, miss another log node, it gets no log and counts towards no permit. Its logs move after 30 s. |
| A proxy or a log node is slow: the leader's round trip to it takes 4 times the median of its role, and 20 ms more | 3 s | It is ejected until it has been fast for 30 s. A proxy fails `/readyz`, and asks its clients to reconnect after `--drain-delay`. A log node hands over its logs. Fewer than half of a role are ejected, or one of two. |
| It alone cannot reach etcd | 4 s | It learns of a new leader from the nodes in its routing, and gets no new log. |
| Fewer than half of the other registered nodes reach the leader | 20 s | It resigns, if a standby is registered. |
