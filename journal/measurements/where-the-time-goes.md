# Where the time goes at full size (aa75b5b0)

All figures were measured on aa75b5b0 (0.6.0), and describe no later commit.

One upgrade from generation 1 to 2, on 2027-01-10: 250 million 128-d rows in 30 shards with 2 replicas, under 9,000 searches/s and 25,000 written rows/s, in three zones.
117 virtual machines with 505 cores: 60 query (5 cores), 16 data (3), 6 index and stream (6), 9 proxies (6), 3 coordinators (3), 20 stores (2), etcd and two clients.
The store had S3's latency and no bandwidth limit. Every node got SIGTERM at once, and `finalize` skipped its rehearsal. The traffic began on a cold cluster.

The machines have other tenants, who took about 11% of the query machines' time, and up to 3 of one machine's 5 cores. Their network is a tunnel that uses their own cores. The echo does no work, and calls 30 machines.

**The upgrade failed no search or write, and took 329 s against a limit of about 88. Its worst 10 s had a p99 of 3.3 s, against the echo's 0.18 s and the users' 40 ms.**
The whole run, with the faults below, had no violation in 22,354 exact checks (316 more could not run), and a recall of at least 0.969.

## The table

| Phase | Took | Limit | Half done | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Restart: a query node serves again | 85 s | 8 s | 22 s | 40 s | 85 s | They waited for peers on slow machines, and then loaded slowly themselves |
| Of that, one node's load | | 3 s | 11 s | 24 s | 47 s | Slower machines: the time correlates with the stolen cores (0.74) |
| Conversion: a shard is converted | 243 s | 80 s | 212 s | 215 s | 232 s | The last shard's commits waited for a replica on a slow machine. Deleting the last old files took 12 s more. |

The restart's limit is two waves, each of 1 s for the process and the median load's 15 CPU seconds on 5 cores. The conversion's limit is its 684 GB through the stores (144 read, 180 written, 360 to the replicas),
at the rate that their measured CPU time per byte allows. The data nodes would need 58 s.

| Share of the machines' time | Computing | Kernel and sending | Disk wait | Stolen | Idle | Waiting for |
| --- | --- | --- | --- | --- | --- | --- |
| Query, before the upgrade | 13% | 11% | 0% | 11% | 65% | Searches |
| Query, the restart's first 40 s | 15% | 12% | 0% | 10% | 63% | Permits. A load used 1.4 of the node's 5 cores. |
| Query, its last 45 s | 12% | 11% | 0% | 13% | 64% | Six nodes, and finally two |
| Data, the conversion's first 35 s | 2% | 6% | 0% | 4% | 87% | The budget, which began at 33 MB/s |
| Data, its next 175 s | 10% | 20% | 0% | 7% | 63% | The store, probably: 33 tasks ran at a time, and PUT or search latency lowered the budget 12 times. |
| Stores, those 175 s | 5% | 35% | 1% | 11% | 48% | Requests |
| Proxies, throughout | 10% | 21% | 0% | 10% | 59% | Searches. They sent 1.1 GiB/s, which is 130 KB per search. |

| Searches, ms | Typical | Slowest 1%, median second | The echo's | Worst 10 s |
| --- | --- | --- | --- | --- |
| The first 4 s of traffic | 856 | 2,284 | 564 | 2,479 |
| Before the upgrade, from second 45 | 22 | 76 | 65 | 240 |
| Restart | 33 | 126 | 75 | **3,310** |
| Conversion | 19 | 87 | 79 | 307, after its first 10 s |

A search cost 5,128 CPU µs on the query nodes and 800 on the proxies. **The machines mostly waited, and the worst window was the restart's tail.** So coordination comes before cheaper searches.

## The worst window

Shard 28 was on query-98 and query-54. Seconds are from the signal.

| Second | Event |
| --- | --- |
| 4 to 51 | query-98 restarts. Its machine has lost 2 to 3 of 5 cores, and its load takes 47 s. |
| 51 | The leader refuses query-54's permit, because query-98 "would be overloaded", and orders a temporary replica. It chooses query-75, which is itself restarting. |
| 64 | **It grants the permit anyway.** The temporary replica does not serve yet. query-54 has just lost cores too, which probably made its peer look faster: the leader compares the two, and one good sample suffices. |
| 64 to 76 | query-54 loads on 1.6 of 5 cores, and builds its optional copies first. |
| 76 to 84 | Almost idle, it reads about 2,000 log chunks from the bucket, 250 per second. It already has their rows. A change of the leader had postponed the flush. |
| 67 to 85 | Searches take 0.5 to 2.6 s at the median. The temporary replica is then dropped, after about 3 GB of downloads. |

## Faults after the upgrade

| Fault | Result |
| --- | --- |
| A zone is cut off for 3 minutes, and returns | No failed search. The worst window was 2.2 s, and writes stalled for about 3 s. The 20 lost replicas served again after 85 to 125 s. |
| Every server is killed, and starts 1 s later | No search was answered for 21 s, and 177,792 failed, as did 592 writes. Half of the query nodes served after 18 s, 90% after 37 s, and the last after 78 s. Meanwhile the proxies sent 414,000 failing calls per second, and three times their usual bytes, to the nodes that were loading. |
| None | The leader ejected a node 19 times in 30 minutes, and moved one log five times, mostly between the same two nodes. |

These are BUG-2301 to 2304 (permits), 2323 (calls to loading nodes), 2324 (the postponed flush), 2332 (the moving log), 2601 to 2603 (a node's load), and 2604 and 2605 (conversion).

Not tried: a load above the capacity, 768 dimensions, and a fault during the restart.
