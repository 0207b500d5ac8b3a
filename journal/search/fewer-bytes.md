# Attempts to halve an unfiltered search

**Problem.** An unfiltered `headline` search took 610 to 740 µs over 6 shards: 40% in the scan kernel, 23% in reranking, and the rest in parts of under 8%. The goal was half.

**The goal is missed.** [The group queue](group-queue.md) gained only with AVX2, and [the new stopping rule](distinct-lists.md) mostly at the default effort. One paired replay of the last release and the final
code, which also has the other changes since then, gave these CPU µs and recalls:

| Unfiltered search | Before | After |
| --- | --- | --- |
| Effort 5, AVX-512 | 805, 0.971 | 819, 0.972 |
| Effort 5, AVX2 | 905, 0.971 | 841, 0.972 |
| Effort 8, AVX-512 | 1,795, 0.993 | 945, 0.986 |

Nothing below is in the product.

## Built and measured

`BenchmarkReplay` and `BenchmarkShop` at effort 5, with the binaries sharing one core of a busy Xeon. One run each, in CPU µs. Equal code differed by up to 4%.

| Change, or its commit | `headline`, unfiltered | The mix of `shop` |
| --- | --- | --- |
| "Queue the slices of a batch of lists at once" | 717 to 720 | Not timed apart |
| "Prefetch the delete bits of a batch of candidates" | 720 to 713 | With the previous one, 2,748 to 2,925 |
| "Screen the candidates that are no evidence": their stored rows are read before the filter and the sort | 713 to 714 | 2,925 to 2,801 |
| 24,038 lists instead of 15,811, from `listsPerRootRow` = 8 | 784 to 770, but the recall fell from 0.972 to 0.967 | |

The finer lists scan 54,000 codes instead of 73,000. Their slices cancel that, and the proxy's ranking rises from 63 to 74 µs. Screening also read every copy of a repeated vector, and needed to know which segments a request holds open.

**Compact rows were not built, because index version 2 bounds their gain.** Its rows have 3 cache lines instead of 8, and an unfiltered search takes the same time: 613 and 612 µs, in separate runs. A copy in the merged
order would also save the origins and the delete bits, which are 30 µs. They were [built later](compact-rows.md).

## Counted

Thousands of codes in the lists that hold 97.5% of the 10 nearest rows, for 400 or 500 queries per column. The second row scans a prefix of each list, which is sorted by the residual's norm.

| Order of the rows | `headline` | Its hot queries | A million rows | Its other clusters | SIFT | Sentences | Words |
| --- | --- | --- | --- | --- | --- | --- | --- |
| By the centroid's squared distance | 52 | 48 | 11 | 214 | 27 | 15 | 68 |
| Plus a quarter of the squared norm | 46 | 47 | 11 | 152 | 27 | 16 | 70 |
| Plus half of it | 59 | 64 | 12 | 131 | 32 | 20 | 81 |

## Calculated

| Idea | Why it was not built |
| --- | --- |
| A first pass over 64 of the 128 bits | Its error is about the spread of the cosines. An eighth of the rows would pass, and each would cost a cache line. |
| Read only the dimensions in which the query is far from the centroid | Half of them hold 93% of its energy. But a cache line must then hold 4 dimensions of 128 rows, and a list has 105 rows per shard. The lines stay the same. It may suit longer lists. |

## Spilled rows

The commit "Try a second code of each row in another list" gives each row of a merged index a code in one of its 8 best lists, preferring a residual that is not parallel to the first. The search drops repeated candidates.
The calibration knows no spilled rows, so `BenchmarkSpill` compares fixed numbers of lists. It has `headline`'s unfiltered searches in version 1 with AVX2, interleaved in one process; each cell is CPU µs and the recall of 200 queries.

| Thousands of codes | One code per row | Spilled, in half as many lists |
| --- | --- | --- |
| 39 | 305, 0.941 | 305, 0.947 |
| 58 | 376, 0.958 | 402, 0.967 |
| 82 | 489, 0.967 | 511, 0.979 |
| 114 | 579, 0.973 | 650, 0.984 |
| 162 | 821, 0.980 | 857, 0.988 |
| 76, by the stopping rule | 549, 0.976 | |

**At equal recall, spilling saves 18% to 38% against a fixed count.** So the earlier calculation of 65 µs was too low: it is about 130 of a search's 1,200, if the stopping rule gained as much from a new calibration. It was still removed:

- It takes 7 µs per row. That is 12 CPU seconds at each start of a `headline` node, in the middle of an upgrade, and 39 µs per search for the written rows even if rebuilds kept the second lists.
- It adds 28 bytes per row beside the merged index, which the filters still need.
- Its hits differ, so it could not be optional like [compact rows](compact-rows.md). A node without the memory would need another calibration.

It belongs in a future index version, in which workers store the second list and calibrate with it.

## What limits the search

- **The codes.** A cluster of `headline` is a Gaussian in 48 dimensions, and its lists explain a fifth of the variance. A search must scan about half of its cluster.
- **The reranked rows.** The error of a 128-bit code is about twice the distance over which the number of neighbors grows by a factor of e. The margin loses 0.013 of recall, and the lists that are not probed 0.015.
  Moving effort from one to the other changes the time by 2%.
