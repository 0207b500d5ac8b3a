# Packed probes

**Problem.** With 250 million rows in 30 shards, the proxies sent 130 KB per search, in 33.3 calls of 3.85 KB. The target is 60 KB. Without [repeats](share-counts.md), that leaves 1,260 bytes for the probes and levels of a call, beside the vector's 512 and about 100 others.

**Method.** `BenchmarkFanOut` in `test/searchbench` trains that collection's codebook (58,008 lists in 963 groups), and loads one of its shards. It has the mix of `headline`, with 30% filtered, and evicts 2 MB of cache before each call.
Variants alternate in one process, and their hits are compared. The host had a load of 50 to 70 on 32 cores, so times differ by about 2 µs between equal variants. The figures are for effort 5, whose 3,301 bytes match the run.

## The parts, and their limit

| Search | Share | Probes | Levels | After | Call before, µs | After |
| --- | --- | --- | --- | --- | --- | --- |
| No filter | 70% | 1,780 | 110 | 750 | 90 | 93 |
| 0.01%, and 10% to 80% | 15% | 1,780 | 1,840 | 760 | 191; 87 at 10% | 184; 94 |
| 3% | 3% | 1,780 | 4,200 | 1,580 | 129 | 143 |
| 1% | 3% | 1,780 | 5,700 | 2,140 | 171 | 189 |
| 0.3% | 3% | 1,780 | 6,500 | 2,460 | 381 | 397 |
| 0.1% | 3% | 1,780 | 8,700 | 3,480 | 188 | 217 |
| 0.03% | 3% | 1,780 | 13,800 | 6,430 | 155 | 194 |
| Mix | | | 3,301 in all | **1,121** | 111 | 117 |

"Before" in the last columns already lacks the levels of the first change below.

A search has 222 probes in about 24 groups, and reads 127 of them. Given the frequencies of the groups, the order of the lists has about 10.5 bits per probe; the code has 11.7. An exact distance has about 20 bits, because the lists are sorted by a rounded score and not by it.
The levels have 6 bits each, but a search reads only a tenth to a half of them. Those up to the cutoff have about 70% of the packed size in entropy. So a lossless code could reach about 950 bytes. A node could also compute everything, at 60 to 190 µs per call.

## Each change

| Change | Bytes of the mix | Its cost per call |
| --- | --- | --- |
| Before | 3,301 | |
| No levels if three in four searches of the filter read none | 2,946 | None that was measurable, and the proxy saves 4 µs per search |
| Lists by group, differences of the distances, and levels in the width of their group's range | 1,904 | 1 to 4 µs |
| No levels above a cutoff, which covers 1.15 times the predicted lists | 1,276, by subtraction | About 2 µs. A search that exceeds it scores its groups again, which doubles the 3 groups that a call scores on average. |
| No distances for the spare probes | 1,121 | 10 more centroids, or 0.6 µs |

The encoding is lossless: hits, scanned codes and candidates are equal. So it has no recall to trade, and the nodes of a mixed cluster agree. Only in a batch do more vectors get probes, which changes a few hits, and so the proxies switch together.

**The trade.** A call costs 6 µs more in the executor, and saves 1.1 to 1.7 µs on loopback, with segments of 64 KB and 1,448 bytes. That is 2.2 KB for about 4.5 µs, or 4 Gbit/s for each core. A real network saves more. 0.8.0 used it for any number of shards, since that ratio does not depend on them. [Since 0.9.0](../measurements/cost-of-fixes-in-0.9.0.md#packed-probes-alone), a single vector needs 16 calls.
The proxy needs 6 µs more per search to pack. Together with the shares, the executors take 10% less, by these figures. `RankOptions.PacksProbes` selects the former encoding, which older nodes need anyway.

## What failed

| Attempt | Result |
| --- | --- |
| No distances at all | 726 bytes, but 8 to 10 µs more per call. The guess was 15 ns per centroid; each is three cache misses, and takes 60. |
| Only a width per group for the levels | 14% smaller. The levels of a group span 6 to 7 bits. |
| Levels clamped to the cutoff, without a bitmap | Twice the size of the bitmap's form, for filters of 0.3% and more |
| Unpacking the levels in Go | 24 µs per search that reads them. `simd.ExpandFields` deposits 8 levels per `PDEP`, and takes about 7. |
| A cutoff at 1.7 or 2.5 times the prediction | 90 and 210 bytes more, and about as many scored groups. A search that exceeds the prediction usually doubles its lists. |
| Scoring again as soon as a search needs a group that it has not received | More scored groups, not fewer |
| Distances of 8 to 12 bits | Not built. They would save up to 160 bytes more, but the refined rows need exact ones, and every search would depend on the encoding. |
| The shared part once per node | Not built. 256 shards with 2 replicas on 12 nodes had 6 calls, and 7 after a node's replacement, so a node rarely gets two. |

## A new proxy

Its calls had 7.9 KB, because it starts at effort 8 and assumes a level factor of 16 until a filter's first answer. Those calls now have 3.8 KB, by the size of their probes: 1,130 bytes without a filter and 8,050 with one, instead of 2,760 and 18,500.
A lower first guess would have every node score the groups of the selective filters, just when a cold cluster is short of CPU time. The guess lasts one round trip, so we kept it.

## Whole clusters

Three alternated pairs on a separate 32-core machine, of 970b5d25 without and with this change and the shares: 3 million rows in 30 shards on 30 nodes, 2 proxies, 4,170 searches/s and 1,000 written rows/s, for 12 s each.
Its codebook is small, so the gain is mostly that of the shares. `BenchmarkFanOut` gave no result there within the 100 s that it was allowed.

| | Before | After |
| --- | --- | --- |
| Query nodes, CPU µs per search | 2,920, 2,830, 2,807 | 2,553, 2,499, 2,545 |
| Proxies | 456, 429, 440 | 406, 394, 407 |
| p99, ms | 46.5, 49.2, 25.0 | 21.3, 16.1, 23.2 |
| Recall@10 | 0.993, 0.991, 0.992 | 0.990, 0.993, 0.993 |

With 2 shards of 200,000 rows of 64 dimensions, a search sent 12.0 KB before and 5.4 KB after, through gRPC and REST alike. With 30 shards of 27,000 rows, whose codebook is small, it sent 14.4 and 12.5 KB.
On that busy host, the CPU times of seven alternated periods overlapped in every case, also with 256 shards.

In a rolling restart from 0.7.0 and a rollback of one node, both proxies returned the same hits for 340 pages and batched vectors, in each of six mixtures of releases.

## The fixed cost of a call

In a profile of 30 nodes at 400 searches/s, 59% of the proxy was system calls, nearly all of them the write of 21 µs per packet, and 12% was the scheduler. Ranking took 2%, and choosing nodes and merging under 5% each, also with 256 shards.
On a node, the write and the wakeup cost as much as the search. Only fewer packets would lower that, and [longer batches](many-nodes.md#what-did-not-pay) buy them with latency. Nothing was changed.
