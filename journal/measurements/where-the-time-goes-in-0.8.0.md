# Where the time goes at full size (0.8.0)

## The question

[The run of aa75b5b0](where-the-time-goes.md) mostly waited: for permits beside slow peers, for loads on a third of the cores, and for the conversion's budget. Each of those has a small case, which one machine answers.
One machine cannot say whether the fixes hold together with 60 query machines that lose cores independently, 30 calls per search on a real network, and 20 stores. So the same run is repeated, at the same size, and asks:

1. Is the worst window within 1.5 times the echo's, do 90% of the query nodes serve within 16 s, and does the conversion end within 160 s?
2. How many bytes does a search send, and how many are repeated?
3. What breaks at twice the search rate, at the loss of a query machine, and after a crash of all servers?

## The run

One upgrade of 86b19905 from generation 1 to 2 on 2027-01-10, with the machines, data size, traffic and store of the earlier run, and the seed 820101. It held 505 cores for 37 minutes.
Other tenants took 14% of the query machines' time and 17% of the proxies', against 11% and 10% then. The echo's usual p99 was 105 ms instead of 75. So the two runs are not an alternated pair, and small differences mean nothing.

**The upgrade failed no search or write, and took 398 s against a limit of about 88 (before: 329 s). Its worst 10 s had a p99 of 7.7 s (before: 3.3 s), against the echo's 0.30 s.**
The whole run had no violation in 22,912 exact checks; 7 more could not run. Its recall@10 was 0.968 before the upgrade, 0.953 in the restart (0.940 without a filter), 0.983 in the conversion and 0.969 afterwards, from only 80 samples each. `status` showed 0.971 to 0.982.

| Target | 0.6.0 | Now | |
| --- | --- | --- | --- |
| No failed search or violation in the upgrade | 0 | 0 | Met |
| At most 60 KB sent per search | 130 | 56 | Met |
| Under 1% of the searches repeated | 8% | 0.39% | Met |
| Worst window within 1.5 times the echo's | 3.3 s; 0.18 | **7.7 s; 0.30** | Missed. In the restart it was 0.79 s. |
| 90% of the query nodes serve within 16 s | 40 s | **61 s**, and 50 s in a second restart | Missed |
| Conversion within 160 s | 243 s | **262 s** | Missed |
| Searches resume within 8 s of a crash of all servers | 21 s | **9 s** | Missed |

## The table

| Phase | Took | Limit | Half done | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Restart: a query node serves again | 143 s | 8 s | 23 s | 61 s | 143 s | Eight permits waited 29 to 125 s for the predicted load of a peer on a slow machine. |
| Of that, one node's load | | 3 s | 7.3 s | 12.8 s | 37 s | Slower machines: the time correlates with the stolen cores (0.85) |
| Conversion: a shard is converted | 262 s | 80 s | 221 s | 223 s | 224 s | No shard was late. Deleting the old files took 38 s more, of which 20 s were for the last 0.3 GiB; `status` named no blocker. |
| A second restart, in generation 2, in which the trial alone decided | 108 s | 8 s | 19 s | 50 s | 108 s | Four peers failed their trials repeatedly. Three of those nodes waited for a temporary replica, which took 53 to 55 s. |
| Of that, one node's load | | 3 s | 5.9 s | 12.0 s | 23 s | The same (0.86) |

The limits are counted as in the earlier run. Finalization came at 136 s, when the last node had stopped. The second restart ran in the same cluster, with the change of f574d392 added, after the proxies and coordinators had restarted.

| Share of the machines' time | Computing | Kernel and sending | Disk wait | Stolen | Idle | Waiting for |
| --- | --- | --- | --- | --- | --- | --- |
| Query, before the upgrade | 16% | 12% | 0% | 13% | 59% | Searches |
| Query, the restart's first 69 s | 19% | 14% | 0% | 14% | 52% | Permits. A load used 2.6 of the node's 5 cores (before: 1.4). |
| Data, the conversion's first 20 s | 8% | 19% | 0% | 16% | 57% | The budget, which reached 2.6 GiB/s within 15 s (before: about 50 s) |
| Data, its next 202 s | 11% | 20% | 0% | 15% | 55% | The budget, for half of a task's time, and the store |
| Stores, those 202 s | 6% | 35% | 1% | 17% | 40% | Requests |
| Proxies, the conversion | 12% | 21% | 0% | 16% | 50% | Searches. They sent 0.48 GiB/s. |

| Searches, ms | Typical | Slowest 1%, median second | The echo's | Worst 10 s |
| --- | --- | --- | --- | --- |
| The first 4 s of traffic | 2,172 | 4,498 | 131 | **Infinite:** 740 searches of the first second timed out |
| Before the upgrade, from second 48 | 41 | 154 | 119 | 263 |
| Restart | 31 | 115 | 107 | 787 |
| Conversion | 29 | 128 | 105 | **7,651** |
| Second restart | 37 | 190 | 137 | 3,041 |

Before the upgrade, a search cost 6,607 CPU µs on the query nodes and 881 on the proxies, against 5,128 and 800. It made 31.3 calls instead of 33.3. [Alternated runs](../search/packed-probes.md) on one machine show less CPU time, not more, so slower machines are the likely cause; this run cannot tell.

## What stands in the way

**The worst window: one proxy without cores (BUG-3310).** No window of seconds came from a permit, as the earlier run's did. Each of the five that were examined had one proxy whose machine had lost most of its 6 cores:

| Second | Worst 10 s, ms | Stolen cores | That proxy's mean latency, ms | The others' |
| --- | --- | --- | --- | --- |
| 147, restart | 787 | 3.6 | 487 | 43 to 48 |
| 378, conversion | 7,651 | 3.9 | 1,367 | 18 to 34 |
| 428, conversion | 1,766 | 3.7 | 966 | 18 to 51 |
| 607, afterwards | 1,990 | 3.8 | 575 | 26 to 43 |
| 663, second restart | 3,041 | 3.7 | 1,474 | 81 to 313 |

Such a proxy has a ninth of the clients, so it decides the p99. Its queue sets the excess aside for up to 9 s, and the leader ejected it only after about 8 s. The other proxies were half idle.
The earlier run's worst windows had other causes, so nothing was built for this one. It needs a proxy that gives its connections away when its own queue grows and its peers' queues do not.

**The restart: three waves, and slow peers.** Nodes restart one zone at a time, and this cluster has three. A wave takes a trial of 1.2 s, 0.7 s to join, and 5 to 6 s to load, so three take over 20 s even with healthy machines; the limit of 8 s counts two.
Half of a load is its optional structures, which a replica builds first unless its peer is saturated. Then about a tenth of the machines lack 2 to 3 of their 5 cores at any time, and cannot carry a shard alone. Their peers rightly wait, and a temporary replica downloads 5.7 GiB at about 105 MiB/s.
Within 16 s would take waves across zones, replicas that serve before they are complete, and a third replica.

**The conversion: the stores' PUT latency.** The first ascent is now short, 44 tasks ran on the workers instead of 33, and all shards ended within 4 s of the median. None of that shortened it.
A task of 70 MiB took 4.8 s on its worker: 0.46 s computing, and 2.5 s waiting for the budget. It then waited 3.8 s for its replicas, and 0.1 s for its commit.
The controller lowered the budget 20 times, 12 of them for PUT latency, each time from 2.7 to 5 GiB/s. So the mean stayed near 3 GiB/s, where 160 s need 5. The log's PUTs share 20 stores of 2 cores, which were only 40% idle, and the write p99 rose from 0.66 to 1.03 s.
The limit of 80 s assumes that the stores can be saturated, which the writes' latency forbids. Fewer bytes would help: each replica downloads its own copy of the output, which is 360 of the 684 GB.

**After a crash: the join.** The processes started 1.3 s after the kill, and joined 3.6 s later, because one proxy's machine returned 1.7 s after the others and every node confirms its ID with each earlier address. The median replica then served after 3.3 s.

**The first traffic after a load (BUG-2819)** is unchanged by design, and was worse here: the query nodes took 16 CPU ms per search in its first 4 s.

## Beyond the upgrade

| Test | Result |
| --- | --- |
| Twice the search rate for 40 s, from a second client whose answers were not checked | No failed search. The first client's median p99 was 170 ms, and its worst window 1.8 s. The second client's own machine was saturated (its echo had a p99 of 8.8 s), so its 4.6 s say nothing. Query machines stayed 51% idle. |
| A query machine is cut off for 85 s | No failed search. One second had a p99 of 1.3 s, and no later window more than 371 ms. Its replica served elsewhere after 70 s, of which 51 s were the load (before: 136 s). |
| Every server is killed, and starts 1 s later | No search was answered for 9 s, and 57,081 failed (before: 177,792), as did 17 writes. Half of the query nodes served after 8.6 s, 90% after 14 s, and the last after 34 s. The proxies sent 11,600 failing calls per second (before: 414,000). |
| None | One store's disk stalled, and with it all four logs for 9.9 s (BUG-2821); no write failed. The leader ejected a node 26 times in 15 minutes. |

## Wrong guesses

- That a prediction with true inputs would be good enough to keep beside the trial. It held the last permit for 125 s, at the end because the temporary replica itself had landed on a machine that then lost its cores. [The trial now decides](../control/read-shifting.md).
- That the data nodes waited for slots and for the budget's ascent. They did on one machine, where the conversion became a third shorter. Here the stores set the rate.
- That the restart's tail was the only source of a bad window.
