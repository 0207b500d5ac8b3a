# The cost of a call, with many nodes on a saturated host

## Problem

`pangolin` took 2,385 CPU µs per search on its 60 query nodes and 428 on its proxies, which saturates 32 cores in every burst. `double` answered 11,700 of its 18,000 searches/s.

## Method

One replica of `pangolin`: 3 million rows in 15 shards on 15 nodes, one proxy, 2,250 searches/s and 6,250 written rows/s, on generation 2. The AMD Zen 5 host had other work, and a load average of 50 to 230.
The same binary varied by a third from minute to minute, so variants ran at the same time:

- *Split*: half of the nodes, or one of two proxies, run the variant, and get the same searches.
- *Switched*: the variant changes every second.

A search took 1,944 µs on the nodes in the first profile, of which about 1,300 were in `ivf`. The monitor thread of the Go runtime took 108, and its scheduler 102. A call has 1.8 KB, so a search sends 27 KB.

## Changes

| Change | Its own gain, µs per search |
| --- | --- |
| `pollNetwork` does not announce its system calls. Its write to the pipe caused 54 of 69 wakeups of the monitor thread, which then polls every 20 µs. | The monitor thread, split: 41 to 11. It had taken 108 on the busier host. |
| The reads of a batch share one freshness check, whose boot clock needs a system call. | Split: 15 to 8. Both changes together, three periods of 8 s: 1,700 to 1,632, 1,776 to 1,766, and 1,880 to 1,808. |
| While the host has more runnable threads than processors, an inline worker has 4 times its limits. A second thread would only wait for a processor too. | Nodes, split, with batches of 18: 1,696 to 1,581, 1,660 to 1,589, and 1,646 to 1,502. A switched prototype had 1,383 to 1,277, and a mean latency of 62 instead of 84 ms. |
| The proxy prefetches the calls of a packet, and a usual response fits in its call. | Taking, decoding and validating the responses, split, one period: 67 to 48. The totals of the two proxies were equal, at 715 and 714. |
| The hedge delay may exceed 15 ms, up to 4 times the median call. | See the next table. A hedge costs about one call, or 130 to 160 µs, so 0.3 fewer are about 3% of the nodes. That is computed. |

For the hedges, each shard had 2 replicas, and the whole cluster was confined to fewer cores. Each cell has two periods of 10 s.

| Cores | Hedges per search before | After | p99 before, ms | After |
| --- | --- | --- | --- | --- |
| Unconfined | 0.12, 0.13 | 0.11, 0.13 | 13, 14 | 13, 13 |
| 8 | 0.23, 0.25 | 0.17, 0.16 | 53, 61 | 54, 121 |
| 6 | 0.59, 0.44 | 0.19, 0.16 | 315, 454 | 252, 245 |
| 5 | 0.19, 0.29 | 0.07, 0.09 | 1,020, 930 | 2,287, 3,473 |

The p99 is worse in three periods. On 5 cores both proxies had a queue, and the new one had got a tenth more searches in one period; the cause was not examined.

The full `pangolin` failed no search in two runs, and still saturates the host. Before the third and fourth change, it had a worst window of 1,062 ms, and 1,670 µs on the nodes in its baseline. With them and other changes, on another machine,
it had 5,058 ms and 1,871 µs. So the full size confirms no gain of those two. `double` was not run again.

## What did not pay

| Variant | Result, switched | Why it is reverted |
| --- | --- | --- |
| *Planned once* (28e98a6a): the proxy sends the transformed query and its code table. | The nodes' planning fell from 22 to 4 µs. Their decoding and sockets rose by about 4, and the proxy by about 3. | 0.5% of a search at 15 shards, for 1 KB more per call, or 6 KB at 768 dimensions. With one shard it can only lose. |
| *Smaller messages* (fb88a7ba): lists of 16 bits, so a probe has 6 bytes instead of 8. | Decoding and sockets took 87 µs on the nodes either way. | No gain. A kilobyte costs about 0.5 µs. |
| *Longer batches* (83343c6f): up to 12 ms instead of 4 while the nodes are slow. | Nodes 1,609 to 1,564, and 1,433 to 1,434 on 7 cores. The proxy 420 to 411, and 403 to 375. The mean latency rose from 100 to 151 ms on 7 cores. | A backlog forms large batches by itself: the nodes' cost fell from 1,480 to 1,140 as the cluster went from 8 to 5 cores. |
| *Repeated polls* (51809b36): while over 3 nodes have not answered, their sockets are polled every 0.7 ms and wake no thread. | The proxy 433 to 405, and the nodes 1,526 to 1,488. The mean latency rose from 11.8 to 12.8 ms, and p99 from 36 to 55. | It buys 3% with latency in every search. |

The guess was that planning and message size were the fixed cost of a call. They are under 3% of it. Wakeups were the largest part outside the index, which has two thirds to three quarters of a call.

## Left

Each node reads its memory usage six times per second, through separate monitors, and those reads also wake the monitor thread. They take about 10 µs per search.
The writes take about 120 µs of the proxy's 490, of which half is grpc-go's client for the log owners.
