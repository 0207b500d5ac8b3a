# Grouped and hybrid search

**Problem.** A product search needs one hit per product, and a fusion of several searches. Each should cost at most 3 times a plain search, and add nothing to one.

## One mechanism

Both are `ReadRequest.sub_searches`. A node runs each through the plain executor on the views of the request, keeps the locations of the hits, and copies the output fields once. The response looks like that of
a search with more query vectors, so validation, hedges, retries and result memory are unchanged. A plain search gains a few nil checks and no allocation (by the compiler's escape report; not timed).

The searches of a hybrid search keep the shares of a plain search, and one that is short of hits repeats the whole read. A grouped search has none, since a node can have a row of each of the best groups.

## Groups

A node searches for a multiple of the rows that it lacks, and repeats that with a filter that excludes the full groups. As an ordinary filter, it gets the scalar index, the planner and the verification of reads.

| Option | Result |
| --- | --- |
| One enlarged search | Wrong: one large group fills it. With the repetition removed, the model test fails. |
| One read in which each node fills its own best groups | Wrong: a group's second row can be on a node that omitted the group. The model test fails. |
| Without `strict_group_size`, return whatever rows the first read has seen | Not built. It saves the second read, but a group could then have its first and third row, depending on the placement. |
| A second read, restricted to the selected groups | Chosen. If a group has vanished meanwhile, both are repeated. |
| Grouping by a dynamic key or a JSON path | Refused. The exclusion needs a filter for "any other type", and such a comparison is unknown. |

## Cost

Server CPU per search, of 3 query nodes and a proxy, with one replica of 3 shards, `limit` 10 and 4 pymilvus threads. The rows are 5 noisy copies of each SIFT vector. `parent` is that vector, `seller`
is one of 10,000 random values, and `category` is the nearest of 100 vectors. Each cell is the median of 3 alternating runs after a first one, with their range. The host had a load of 70 to 180 on 32 cores.
At this low rate, the fixed cost of a request is a large part of a plain search, so the ratios of a saturated node are probably higher.

| Search | 100,000 rows, ms | Ratio | 1 million rows, ms | Ratio | 10 million rows, ms | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Plain | 1.0 (1.0-1.1) | 1 | 1.6 (1.6-1.7) | 1 | 3.5 (3.3-3.6) | 1 |
| Hybrid, 2 searches of 10 | 2.1 (1.9-2.3) | 2.1 | 3.3 (3.2-3.3) | 2.0 | 6.5 (6.4-7.4) | 1.8 |
| Hybrid, 2 searches of 50 | 2.9 (2.6-3.1) | 2.8 | 4.4 (4.4-4.9) | 2.7 | 10.2 (8.8-10.3) | 2.9 |
| `parent` | 1.9 (1.6-2.0) | 1.8 | 2.5 (2.5-2.6) | 1.5 | 4.6 (4.5-5.2) | 1.3 |
| `parent`, size 3 | 2.5 (2.5-2.6) | 2.5 | 3.0 (2.9-3.4) | 1.9 | 5.5 (5.3-5.9) | 1.6 |
| `seller` | 1.8 (1.7-2.0) | 1.8 | 2.5 (2.4-2.6) | 1.5 | 4.7 (4.4-5.5) | 1.3 |
| `seller`, size 3 | 2.3 (2.2-2.8) | 2.3 | 4.2 (3.9-4.2) | 2.5 | 9.6 (9.5-11.5) | 2.7 |
| `category` | 3.9 (3.3-4.1) | **3.8** | 8.2 (6.3-8.4) | **5.0** | 19.8 (19.5-22.0) | **5.6** |
| `category`, size 3 | 8.2 (7.6-8.6) | **8.0** | 16.4 (16.2-20.3) | **10.0** | 42.3 (41.9-46.8) | **11.9** |
| REST: plain | 1.7 (1.6-1.8) | 1 | 2.2 (2.1-2.4) | 1 | 4.0 (3.8-4.0) | 1 |
| REST: `parent` | 2.0 (1.8-2.1) | 1.2 | 2.9 (2.7-3.0) | 1.3 | 5.1 (5.0-5.4) | 1.3 |
| REST: hybrid, 2 searches of 10 | 2.4 (2.3-2.4) | 1.4 | 3.7 (3.6-3.7) | 1.7 | 6.9 (6.9-8.1) | 1.8 |

Over 30 queries (10 at 10 million rows), each search found at least 99% of the hits of its exact form. The omitted first runs were up to 2.7 times as expensive; they include the build of the group field's index, and searches before any audit.

`category` missed the target. Its groups are regions of the space, so each round fills few of them and scans the near lists again. [Quotas](#quotas) came later.

The first guess for the multiple, 4 and then up to 32, was too high. Medians of 3 runs at 1 million rows, in ms, where a plain search took 2.0:

| First multiple, largest, first of the second read | `seller` | size 3 | `parent` | size 3 | `category` | size 3 |
| --- | --- | --- | --- | --- | --- | --- |
| 8, 128, 8 | 4.5 | 7.4 | 4.5 | 5.3 | 10.2 | 25.9 |
| 4, 32, 4 | 3.6 | 5.9 | 3.9 | 4.4 | 8.9 | 21.2 |
| 2, 32, 1 | 2.7 | 4.7 | 2.8 | 3.4 | 9.2 | 22.8 |
| 2, 8, 2 | 3.2 | 5.0 | 2.9 | 3.7 | 8.8 | 18.9 |
| 2, 4, 1 | 3.0 | 4.2 | 2.6 | 3.2 | 7.8 | 19.8 |
| 1, 2, 1 | 2.7 | 4.3 | 4.2 | 5.4 | 10.1 | 19.6 |

The code has 2 and 16. A largest multiple of 4 was slightly cheaper here, but by arithmetic needs about 7 rounds instead of 2 if a node has 15 variants of each product.

## Quotas

A search with an `ivf.Quota` keeps the best rows of each group, and prunes at the last of the best groups. A candidate of a full group costs one read of the group's column, and no rerank.
The stopping rule does not apply, because its best rows would all be from the nearest group. The search instead probes a multiple of the lists that have improved a hit: 2 at effort 5, and 2.4 at effort 8.
So it also ends if fewer groups exist than the limit. It then proves nothing about the rest, and a plain round follows.

The first round stays plain. It suffices for small groups, and needs no copy of the group's column. In one shard of 330,000 SIFT vectors with 100 categories, at effort 8, where a plain search takes 250 µs and probes 435 lists:

| Rounds | Selecting the groups, µs | Lists | Filling groups of 3, µs | Lists | Recall |
| --- | --- | --- | --- | --- | --- |
| Plain only | 1,099 | 1,206 | 1,531 | 2,177 | 1.000 |
| A quota after a plain round that fills few groups (another run; its plain rounds took 1,265 and 1,743) | 779 | 839 | 1,303 | 1,340 | 0.995 |
| **A quota as soon as a group is known** | 681 | 617 | 915 | 415 | 0.995 |
| The same with a multiple of 3.4 | 614 | 687 | 1,255 | 620 | 0.997 |

The times are the best of five passes on a busy host, and differ by about a fifth between runs.

**Wrong guess:** that the multiple alone sets the recall. With 7 groups in tight clusters, the second option had 0.936, because its quota search had only a few hits left, and a round then often improves none by chance.
A search for fewer than 5 rows is therefore plain. The chosen option has 0.99 on those rows.

On the cluster of [Cost](#cost), with 1 million rows, `category` now costs 3.0 times a plain search (was 5.0), and 5.9 times with size 3 (was 10.0), **which still misses the target**. Those are means of two runs after a first one,
not alternated with the former build. The recall over 30 queries fell to 0.970 and 0.989. The other four grouped searches cost 1.5 to 2.4 times a plain one, at a recall of 1.

## Groups of uneven sizes

At [10 million rows](../measurements/shop-features.md), filling 10 sellers with Zipf frequencies cost 6.9 times a plain search. The search went on until the seller with 100 rows was full, and scanned the one with 300,000 in all those lists.
A node now asks the field's index for each group's row count, and searches classes of similar counts separately. The second read on one node of 5 million rows, in single runs of 150 queries:

| Classes | `seller`, ms | Scanned codes | `category`, ms | Scanned codes |
| --- | --- | --- | --- | --- |
| One, with a quota (before) | 7.4 | 154,000 | 6.1 | 344,000 |
| One, plain rounds | 3.9 | 40,000 | 10.5 | 608,000 |
| One for each group above 500 rows | 2.8 | 16,000 | 10.0 | 570,000 |
| **Counts within a ratio of 8, and one class up to 3,000 rows** (the code has 2,048) | 2.4 | 29,000 | 5.3 | 297,000 |
| The same without quotas | 2.2 | 21,000 | 9.0 | 605,000 |
| The same with the nearest group alone (another run, in which the chosen option took 4.4 to 6.2) | | | 4.4 | 292,000 |

**Categories of size 3 still miss the target.** Over 20 queries, the last hit of such a search was about the 860th nearest row at the median, and beyond the 14,000th in four. A plain search ends at the 10th.
In a profile, scanning took 23% and the candidates 45%, of which the quotas were a third. A cutoff for each group in the scan kernel would remove most candidates. It was not built, and by that profile would leave about two thirds of the cost.

## The quota is deleted

The multiple of the improving lists was fitted to SIFT, and had a recall of 0.82 on 200 Gaussian categories ([BUG-2214](../bugs/bug-2214-grouping-misses-nearest-groups.md)).

| Option | Result |
| --- | --- |
| A larger multiple | Not tried. It would be fitted to the next data set, since the lists of one category can be any number. |
| Keep it, and let grouped audits raise the effort | Not built. The usual reference would end by the same rule, and the first thousands of searches would stay wrong. |
| Confirm it by a plain round without the selected groups, up to the last distance | Not built. That checks the groups, but neither their nearest rows nor the second read, and a group that it adds needs another confirmation. It also spends part of the gain. |
| **Plain rounds only** | Chosen. It removes about 250 lines, and the quota's branches from every plain search. |

On the 200,000 rows of that bug, in single runs of 2,000 queries on a busy host. The times are CPU µs of the query nodes, with audits. A plain search took 130 to 180.

| | `group_size` 1: µs | Recall | `group_size` 3: µs | Recall |
| --- | --- | --- | --- | --- |
| With the quota, whose class audits had lowered to effort 5 | 1,670 | 0.788 | 3,305 | 0.811 |
| Plain rounds, at effort 8 | 2,830 | 0.996 | 4,965 | 0.997 |

Under writes, the grouped class earns effort 5 and keeps a recall of 0.997, while `status` shows 0.996. Small groups rarely reached the quota round.

## Winning back the quota's bytes

We tried to meet the former bounds of `test/recall/grouping_test.go` with plain rounds, and failed. A trace of each round shows where the bytes are. With a group for each cluster, the first round scans about 70,000 of the 200,000 codes and fills one group,
and the second scans about 150,000. With 200 categories in 128 dimensions, they scan 12,000 and 130,000, and a third round for the last group can scan all. So the cost is the depth that the stopping rule demands, which the quota had skipped at the price of recall.

| First multiple, largest | A group for each cluster, MB (bound 1.7) | Uneven groups (bound 1.0) | 200 categories, first read | Their recall |
| --- | --- | --- | --- | --- |
| **2, 16** | 2.27 | 1.06 | 4.47 | 0.988 |
| 2, 8 | 1.90 | 1.05 | 5.41 | 0.990 |
| 2, 4 | 2.00 | 1.03 | 6.67 | 0.995 |
| 2, 2 | 2.50 | 1.00 | 7.59 | 0.998 |
| 1, 4 | 1.95 | 1.07 | 6.66 | 0.995 |
| 4, 8 | 1.91 | 0.99 | 5.43 | 0.990 |

No pair meets both bounds, and what helps the tests' 32 dimensions costs more in 128. The multiples and the bounds are unchanged.

| Not built | Why |
| --- | --- |
| End the first round early once it has found few groups, and confirm their rows in a search of their own | That search is cheap only for groups of a few hundred rows, as in the test. For a real category it costs what it saves. |
| Let the second round confirm them | It saves the first round, which is 30% in the first test but 8% in 128 dimensions, and needs a quota in the rerank again. |
| Shares for the first read | The most promising with many shards, where a call without a share [costs 2.6 times as much](share-counts.md). But the rows of one group use up the shares of several nodes, so categories would always be repeated. |
