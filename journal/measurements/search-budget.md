# The budget of a search in 0.6.0, and the comparison with Qdrant

## The budget

A quarter of `headline`'s baseline at 780ba0c4: 10 million rows on generation 1, 12 query nodes, one proxy, 2,250 searches/s and 6,250 written rows/s. The figures are CPU µs per search in three profiles of 10 s, at a mean effort of 5.1.
The AMD Zen 5 host had a load average of 275, which cools the caches and enlarges the batches. On a quiet host, the full scenario took 860 to 960 µs on the nodes and 290 to 330 on the proxies, shortly before that commit.

The column of a3fa6a5 and the limits are from an earlier study on an Intel Xeon host, whose division into lines was not identical. So compare the shares, and not the totals. A limit is a count of bytes or cache lines
times its cost, or a guess where marked.

| Query nodes | a3fa6a5 | 780ba0c4 | Limit |
| --- | --- | --- | --- |
| Rerank, delete bits, exact distances | 186 | 242, 279, 229 | 36 |
| Scan kernel | 187 | 185, 222, 191 | 130 |
| Filters: spans, listing, levels | 177 | 109, 123, 114 | 30 |
| Planning, stopping rule | 84 | 97, 100, 94 | 20, guessed |
| Go scheduler, wakeups | 120 | 85, 96, 100 | 25, guessed |
| Decoding, sockets | 108 | 73, 79, 72 | 40, guessed |
| Compiling, binding, output | 41 | 66, 76, 70 | 5, guessed |
| Queueing slices and candidates | 73 | 54, 67, 61 | 18 |
| Applying the log | 75 | 53, 54, 49 | 25, guessed |
| Checksums and verification | 38 | 5, 6, 10 | 0 |
| Garbage collection | 16 | 1, 1, 2 | |
| Loads, merges, other | 7 | 42, 37, 92 | |
| **Total** | **1,110** | **1,013, 1,141, 1,084** | **About 330** |

| Proxy | 780ba0c4 | [Limit](../search/request-cost.md#the-budget) |
| --- | --- | --- |
| Writes, with their gRPC calls | 130, 136, 130 | |
| Dispatch, decoding and merging | 83, 88, 85 | 10 |
| Ranking the lists | 62, 69, 59 | 15 |
| HTTP/2, the request and the response | 51, 56, 49 | 10 |
| Scheduler and garbage collection | 46, 54, 48 | 5 |
| Sockets of the searches | 39, 42, 37 | 25 |
| Read indexes, audits, other | 11, 13, 11 | |
| **Total** | **422, 457, 418** | |

The goal of 800 µs in all is **missed**. The rerank is farthest above its limit, by about 210 µs, and the proxy's writes follow. Every line of the searches is above its limit; the scan kernel is nearest, at 1.5 times.

## No twofold regression

`capacity` took 345 to 454 CPU µs per search, and the first release had 171 to 178 beside Qdrant. But those are different workloads: the first release took 234 to 380 in `capacity`, at a recall of 0.96.

With a million SIFT rows, and both releases at the same time on the same cores, fe14de3 took 219 µs and 0.5.0 took 253:

| µs per search, one profile each | fe14de3 | 0.5.0 |
| --- | --- | --- |
| Proxy | 89 | 71 |
| Query node | 118 | 166 |
| Of that, the scan kernel | 30 | 62 |
| Lists beyond the probes that the proxy has sent | 0 | 12 |
| Recall@10 | 0.978 | 0.990 |

So the fixed costs have fallen, and the lowest effort scans for twice as long, for a recall that the promise of 0.95 does not need. Audits cannot select a lower effort. In seconds 5 to 10 of its traffic, the node
took 246 µs; the first proof and its audits are the probable cause. The target of 150 µs is **missed**.

## Qdrant, through the first release

conda-forge has no Qdrant, so it did not run. Qdrant 1.21.0 was measured beside fe14de3, with one shard of a million SIFT rows and 256 closed-loop clients. Here, fe14de3 and 780ba0c4 ran that load at the same time, on the same
6 cores of an AMD Zen 5 host with a load average of 300 to 400. The last column multiplies the two ratios, and assumes that the host's load slows both releases alike.

| Case | Qdrant's best and fe14de3 then, median µs | fe14de3 now, µs | 780ba0c4, µs | Searches per core, of Qdrant's |
| --- | --- | --- | --- | --- |
| No filter | 298 and 175 | 239, 276, 275 | 285, 329, 315 | 1.4, 1.4, 1.5 |
| 1% equality filter | 372 and 259 | 401, 401, 419 | 205, 213, 222 | 2.8, 2.7, 2.7 |
| 1% range filter | 544 and 264 | 391, 469, 346 | 253, 268, 174 | 3.2, 3.6, 4.1 |
| 1,900 written rows/s | 719 and 205 | 248, 284, 367 | 289, 371, 532 | 3.0, 2.7, 2.4 |

The target of twice Qdrant's rate is **missed** without a filter. Recall@10 was 0.985 to 0.992, and Qdrant was tuned to 0.955. Three earlier runs of a451b09d without a filter had 233, 200 and 282 µs against 219, 244 and 179,
which shows the noise of this method.
