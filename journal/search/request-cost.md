# The cost of a search outside the index

## Problem

`headline` must fall from 1,300 to 800 CPU µs per search. The proxies took 262 to 290 of them, and the query nodes about 230 outside the index. The goal was to halve both. That was missed: the changes below gain a tenth to a fifth of the proxy, and less on the nodes.

## Method

A quarter of `headline` on 6 cores of a busy Intel Xeon host: 3 million rows on generation 2, 12 query nodes, one proxy, 2,250 searches/s and 6,250 written rows/s. The same binary varies by 10% between runs, so:

- *Switched*: one cluster changes its variant every 0.26 s in random order, for 17,000 to 32,000 searches each. Equal variants differ by about 20 µs on the nodes, and 4 on the proxy.
- *Concurrent*: smaller clusters of two binaries run at the same time on the same cores. Their equal load generators are the control.

## The budget

`perf record -g` of 5ea03d1, in µs per search. A limit is the work's count times its cost with warm caches, and is an estimate.

| Proxy | Measured | Work | Limit |
| --- | --- | --- | --- |
| Ranking the lists | 41 | About 2,000 scored lists of 72 bytes, and 200 centroids | 15 |
| Sockets of the searches | 33 | One packet to a node and one from it, and a share of the client's | 25 |
| HTTP/2, the request and the response | 33 | 12 header fields, 600 bytes | 10 |
| Dispatch, decoding and merging | 35 | 6 calls | 10 |
| Writes, with their gRPC calls | 65 | 0.055 calls of 50 rows | |
| Scheduler, stacks and garbage collection | 29 | | 5 |
| Others | 19 | | |

| Query nodes, outside `ivf` | Measured |
| --- | --- |
| Scheduler, wakeups and the monitor thread | 46 |
| Sockets | 34 |
| Decoding and admission | 29 |
| Compiling the filter, binding and output | 53 |
| Applying the log | 57 |
| Huge pages, memory polls and reports | 18 |

No function of the proxy's own has over 8 µs. The same code is two or three times slower than in a benchmark, because a thread wakes with cold caches for about 6 reads. Garbage collection is 3 µs.

## Changes

| Change | Its own gain, µs per search |
| --- | --- |
| An inline worker keeps the last 8 tasks of a batch for up to 3 ms instead of 1. Each end of a slice woke up to 5 threads, and split the responses into packets. | Nodes, switched: 1,154 to 1,144, with p99 46 to 38 ms and 0.45 to 0.26 slices per search. It was 1,107 without the rule that a task of 1 ms ends the slice, which a saturated host triggers by descheduling. That rule stays, so that one expensive search blocks no other. |
| Inline searches wait for their turn, and check for hedges, without a goroutine. Handlers grow their stack once, before their first frames. | Proxy, switched: 259 to 247 for the hedge checks and the handlers' stacks. |
| The ranked lists are distributed by the fourth power of their scaled score. The scores cross zero, so their bits had filled few buckets, which a comparison sort then finished. | `Rank`, three alternated runs: 40 to 45 before and 31 to 33 after with 5,000 lists, and 43 to 45 before and 38 to 39 after with 15,811. |
| A fast path for fields of one-byte tags and lengths, and no scan of a response for its ID. | Not timed by itself. Decoding fell from 12 to 8 in the proxy's profile. |
| The heap trimmer counts a process as idle below 4% of a core instead of 50%. A node that served searches with less was trimmed every 8 s or more, which emptied its pools and split its huge pages. | Nodes at a tenth of a core each, one concurrent pair: 529 to 487, with the generator at 230 and 246. |

All but the last, concurrent, with a million rows. The new proxy also had its heap in huge pages, which was dropped later.

| | Proxy before | After | Nodes before | After | Generator before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 6 shards, 1,500 searches/s, 50 lists | 200 | 179 | 457 | 444 | 182 | 184 |
| `capacity` | 123 | 97 | 288 | 289 | 90 | 94 |

## What did not pay

| Variant | Result, µs per search |
| --- | --- |
| Every search prefers the same replica, so that half as much memory is hot | Nodes 1,110 against 1,131, switched; within the noise. |
| Batches of 4 instead of 2.1 ms | Nodes 1,111 and the proxy 244 against 246, with a median 1.7 ms higher. |
| Responses are read only once per batch | Proxy 238 against 246, with a median 0.9 ms higher. |
| One processor per node, or for the proxy | Nodes 1,091; proxy 215, with a p99 of 57 instead of 38 ms. A failover needs the processors. |
| No hedge before 50 ms | Nodes 1,122 against 1,154, with no higher p99 on this saturated host. Not kept: this host cannot show what hedges gain. |
| Profile-guided optimization, from 20 s of all roles | Proxy 198 against 195, and nodes 1,023 against 1,043, concurrent. It also compiles every dependency again. |
| The proxy's heap in huge pages | Relative to the generator, 7% less in `capacity` and 2% more at a fixed rate. |

Three ideas were not built, because the profile bounds their gain. A plan made once saves the rotation, the code table and the filter's compilation on five nodes, which is 24 µs, but must send their results. An own parser of header blocks saves 4 µs.
Ranking a batch together saves only the 2 µs of the centers, because each query scores its own groups. A search already makes one call for the shards that share their nodes, and a node of `headline` has one shard.

## 60 query nodes

One whole upgrade each on the 6 cores, with 2 proxies. Neither had a failed search, a retry or a violation. The host's load sets their latencies.

| | Rows | Searches/s | Restart, s | Worst window, ms | Nodes and proxies in the baseline, µs per search |
| --- | --- | --- | --- | --- | --- |
| `pangolin` | 600,000 | 900 | 31 | 115 | 2,863 and 486 |
| `double` | 1,500,000 | 2,500 | 9 | 100 | 891 and 272 |

The 87 idle processes of `pangolin` use 0.45 cores. In a profile of 5ea03d1 at 1,500 searches/s, the nodes took 2,450 µs, of which 1,540 were in `ivf`: 100 µs per call for a shard of 66,000 rows.
Polls of the memory usage took 0.1 cores in all, and keepalives nothing measurable. So the cost of many nodes is the index's fixed cost per call.

An expensive light read is hedged once its node has sent no keepalive for 15 ms, which is a fifth of the usual progress. That was left as it is.
