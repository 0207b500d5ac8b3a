# Compact rows in the merged order

**Problem.** A query unlike the rows passes 1% of its codes to the rerank: 76,000 rows in `shop`. Each cost about 250 ns in version 2, for its origin, its delete bit, the filter, a sort,
the centroid's distance and 3 cache lines of its refined row. Version 1 reads 8 lines. That was 43% of such a search. [An earlier calculation](fewer-bytes.md) had looked only at `headline`, and rejected a copy.

**Decision.** A merged index can have a 4-bit copy of each row, which is addressed by the merged row alone. A candidate meets it first, in batches of 256, and 96% end there.
The others are reranked in the order of their new bounds, so the threshold falls at once.

| Question | Options | Choice |
| --- | --- | --- |
| What is quantized | The residual has two thirds of the error, but needs the list's exact distance: 3 more lines for each list that is known only by its level. | The whole row in the estimate space. Among tight clusters it prunes little, and is still right. |
| Bits | 3 bits fit one cache line at 128 dimensions, but would pass 5 times the rows (computed). 8 bits would repeat version 2. | 4 bits and 8 bytes of factors |
| The bound | | 4 deviations, as for a refined row. The scale makes the error orthogonal to the row, and each row stores the size of its error. |
| A live bitmap | A view owns the delete bits, so it would have to be kept per view. | None. Only the 4% that pass read a delete bit. |
| float32 only for the global results | A second round trip would save about 25 reads of 100 ns (computed). | Not built |
| When | Always: `headline` saves about 25 µs per search, and its rebuilds would cost about 22 (computed from 300 to 400 ns per row). | Once searches with 2,048 candidates have had one candidate per row in 30 s. The nodes share that use, so a restarted one builds before it serves. |

**Memory.** 72 bytes per row at 128 dimensions and 392 at 768, beside 24 and 104 for the merged index. That is 144 GB for each replica of 2 billion 128-d rows. It is optional memory, and is dropped 30 minutes after the last such window.

The hits and the probed lists equal those without the copy, except for the failures of a bound of 4 deviations. The rejections of an unindexed filter steer a search, so such a search does not use the copy.

## Results

`test/searchbench` with 10 million rows in 6 shards and AVX2, on a shared AMD EPYC at load averages of 60 to 150. CPU µs over all shards, without [the ranks of the hits](hit-ranks.md). The recall was equal in 4 digits, except for one case that gained 0.0002.

| Searches | Without | With | Rows read from the segments |
| --- | --- | --- | --- |
| `shop`'s mix in version 2, one run each | 4,656 | 3,398 | |
| Its unfiltered unlike queries | 48,456 | 31,868 | 75,783 to 2,976 |
| Its unlike queries in their own category | 7,632 | 5,230 | 7,716 to 1,916 |
| Its other unfiltered queries | 972 | 802 | 1,128 to 433 |
| `headline` in version 1, unfiltered, interleaved in one process | 466 | 442 | 397 to 120 |
| The same at effort 8 | 654 | 561 | 643 to 136 |

Replayed queries of `headline` had a search with 2,048 candidates in only 1 of 50 hot regions at effort 5, so that scenario rarely builds the copy.

A candidate still takes about 70 ns, of which the kernel has 20. Unflushed rows have no copy, and are half of the remaining reads of an unlike query.

**Wrong guess:** that reranking was most of such a search. Over half was the scan of 73% of the lists.
