# What a selective filter and a shop's search still cost

**Problem.** A range cost 1.1 to 1.7 times an unfiltered search, against a goal of 1.3. The plan was a copy of the codes in the order of the field's ranks.

**That copy was not built.** A code needs its own list's distance, so a sweep of all candidates needs the levels of all lists. And a search reads only 10% to 30% of its candidates. By calculation, a sweep costs 26 to 37 ns
per needed row, for 24 more bytes per row and field. A single-row slice cost 88 ns, but a microbenchmark showed that 30 of those were instructions of the kernel, not cache misses. [The queue of groups](group-queue.md) removed most of them.

## Changes

| Change | Its own effect, from profiles of `BenchmarkReplay` |
| --- | --- |
| The level of each candidate is gathered once, and a mask selects each round's. A range of ranks is no longer copied. | At 0.3%, selecting and copying fell from about 220 to 70 µs |
| The stopping rule is partly sparse from 4% to 35%. Before, a filter of 10% counted as dense, and probed more lists than one of 3%. | 1,245 to 710 µs at 10%, and 943 to 732 at 20%. **The recall fell** from 0.984 to 0.962, and from 0.975 to 0.965. On SIFT it changed by at most 0.008. |
| [Predicted levels](level-prediction.md) | The proxy's ranking fell by a third, except at 0.1% and 0.3% |
| Both bounds of a range are searched in turns, through three levels of keys | 55 to 45 µs. We had expected 20; the pointers before the keys miss too. |
| A dictionary is searched by its keys, and samples are prefetched | About 50 of 1,200 µs with a list of brands, which is within the noise |
| Conjunctions and sets are listed by their ranks; a centroid reads one line fewer | Not timed apart |

**Wrong guess:** that a filter of 3% can start with the sorted probes alone, as an unfiltered search does. Its recall fell to 0.947. A sparse plan still starts with the whole calibrated count.

## Result

CPU µs for all 6 shards at effort 5, both binaries on one core at the same time, one run on a busy host. "After" includes the new kernel and stopping rule.

| Filter | Release 5ea03d1 | After | Ratio to no filter | Recall after |
| --- | --- | --- | --- | --- |
| The mix | 853 | 761 | | 0.973 |
| None | 776 | 723 | | 0.972 |
| 0.01% | 665 | 681 | 0.9 | 1.000 |
| 0.03% | 987 | 846 | 1.2 | 0.998 |
| 0.1% | 1,155 | 836 | 1.2 | 0.975 |
| 0.3% | 1,193 | 873 | 1.2 | 0.973 |
| 1% | 1,203 | 1,174 | **1.6** | 0.968 |
| 3% | 916 | 925 | 1.3 | 0.965 |
| 10% | 1,313 | 748 | 1.0 | 0.963 |
| 20% | 1,010 | 757 | 1.0 | 0.965 |
| 50% | 1,012 | 841 | 1.2 | 0.971 |
| 80% | 863 | 816 | 1.1 | 0.971 |

**The goal is missed at 1%.** A list has one match there. The ordered codes pay for 3,800 lookups and for 39% of rows outside the range, and a listing reads 100,000 levels. An order by (centroid group, rank) would avoid both, for 4 more bytes per row and field.

The planner now prices a listed row at 56 ns, against 62 in the profile, and a rank at 1. A slice at 20 ns instead of 50, with a rank at 1.5, moved 1% to the ordered codes and lost 8% there.

## The shop

`BenchmarkShop` with 4 million rows in generation 1, before the new stopping rule. The host had no memory for resident files, so the times include checksums.

| Searches | Effort 8, µs | Effort 5, µs | Reranked rows at effort 5 | Recall at effort 5 |
| --- | --- | --- | --- | --- |
| The mix | 4,670 | 3,640 | | 0.989 |
| No filter | 1,920 | 1,090 | 850 | 0.979 |
| Conjunctions | 1,030 to 3,660 | 960 to 3,160 | 350 to 1,400 | 0.980 to 0.999 |
| No filter, unlike the rows | 39,700 | 33,600 | 57,700 | 0.988 |
| A price range, unlike the rows | 26,100 | 20,800 | 23,000 | 0.990 |

The fifth of the queries that are unlike the rows take two thirds of the time, and most of that is reranking. Copying the output fields was 2% of the query nodes in a cluster's profile.
Without `difficultyDeviations`, the mix cost 18% less and those queries had a recall of 0.974; other data was not checked, so it stays.

On a cluster with 2 million rows and 330 searches/s, the query nodes took 5,150 µs at a recall of 0.999, against 3,840 at 0.995 for a3fa6a5 (one run each). **The target of a third is far away.** With the shared proofs of classes and the new stopping rule, a later run took 4,050 µs at 0.996.
The proxy took about 1,000 µs in both runs, against 690; that was not examined. At this low rate, fixed costs are a large part of each figure.

## A rare substring

[The scan](filter-evaluation.md#substrings) of 300,000 rows fell from 25 to 38 ms to about 6.5. The first 80 approximate searches still take 10 to 18 ms each.
It is not their probing, which a profile no longer shows, nor hedges, as we had inferred: 28 recall audits used 0.79 s in one such run. They audit searches that the nodes have answered exactly, and the nodes do not report that.

## Exact listings need no test

A listed candidate of one exact condition was still tested on its bucket and its value, which are two cache misses. `BenchmarkReplay`'s collection at effort 5, as multiples of the unfiltered search of the same run, one run each on a busy host:

| Filter | 0.01% | 0.03% | 0.1% | 0.3% | 1% | 3% | 10% | 20% | 50% | 80% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 1.38 | 1.49 | 1.45 | 1.47 | 1.89 | 1.55 | 1.23 | 1.15 | 1.28 | 1.30 |
| After | 1.34 | 1.31 | 1.19 | 1.25 | 1.77 | 1.46 | 1.22 | 1.17 | 1.27 | 1.30 |

The hits are the same. A run that switched the change for each search showed less: 811 to 762 µs at 0.3%, 1,071 to 1,063 at 1%, and 808 to **916** at 0.1%, which we did not explain.

**The goal of 1.3 is still missed at 1% and 3%.** At 1%, the 340 µs above an unfiltered search are spread: 85 to plan and find the range in three sources, 80 to test the rows, and the rest to select, locate and scan 3,700 lists.
Pricing a rank at 0.5 or 0.25 instead of 1 raised the cost there from 781 to 872 and 949 µs. Scaling the whole listed cost by 0.6 lowered it from 1,063 to 979 in another run. These disagree, so the costs stay.

The order by (centroid group, rank) was not built. These two filters are 6% of `headline`, so it could save about 3% of the search time, and it would lengthen every rebuild and restart.
