# A copy of the codes in the order of a filtered field

**Problem.** Filtered searches were 29% of `headline` and over half of its search time. From 0.3% to 3%, a search masked each probed list and then scanned each match
as a slice of its own. From 10% on, it scanned every code of 3 times the lists. At 0.1%, it computed a centroid distance for each of 10,000 rows.

**Decision.** Each list of the copy is sorted by the field's 256 sketch buckets, and a table has the start of each bucket in each list. A range is then one slice per list.
The copy is a second implementation of the masks: it finds the same matching rows, and the planner prices it whether it exists or not. So a node without it returns the same hits.

| Option | Why not |
| --- | --- |
| Coarse lists with codes encoded again | The build would read and rotate every float32 row, and the coarse lists would need a calibration of their own. Results would depend on the copy. Not built. |
| Order by (centroid group, field), with the stored codes | Each row needs its own list's distance, and by calculation a filter of 10% would scan more codes than the masks do. Not built. |
| A copy for each initially indexed field | Up to 6 times the codes' memory for fields that no search may use. |

## Results

`BenchmarkScenario/headline` at effort 5, in CPU µs for all 6 shards. These are single runs on a busy host, not alternated, so compare each figure with the unfiltered one of its
column. Three alternated pairs were attempted, and timed out under other load. All runs precede the stopping rule of [hard-queries.md](hard-queries.md).

| Filter | Before | Copy and first costs | Final costs, with resident data | Codes before, after the copy | Recall before, after the copy |
| --- | --- | --- | --- | --- | --- |
| None | 1,074 | 709 | 856 | 102,000, 103,000 | 0.981, 0.981 |
| 0.01% | 787 | 603 | 460 | 0, 0 | 1.000, 1.000 |
| 0.03% | 1,024 | 1,202 | 893 | 2,950, 0 | 0.997, 1.000 |
| 0.1% | 2,250 | 993 | 1,084 | 9,800, 2,200 | 0.997, 0.987 |
| 0.3% | 1,681 | 1,131 | 1,471 | 3,900, 5,100 | 0.979, 0.980 |
| 1% | 1,761 | 842 | 1,179 | 5,600, 7,200 | 0.972, 0.970 |
| 3% | 1,201 | 560 | 651 | 7,400, 6,400 | 0.965, 0.964 |
| 10% | 3,166 | 1,158 | 1,506 | 313,000, 51,000 | 0.983, 0.983 |
| 20% | 2,051 | 867 | 1,113 | 241,000, 54,000 | 0.977, 0.977 |
| 50% | 1,534 | 787 | 968 | 147,000, 77,000 | 0.979, 0.979 |
| 80% | 1,336 | 810 | 957 | 117,000, 96,000 | 0.980, 0.980 |

**The goal of 1.3 times an unfiltered search is missed** at 0.3% (1.7), 1% (1.4) and 10% (1.8). At 0.3% nothing was gained: a list has less than one match, and its lookup
costs as much as the listing did. The gain at 0.1% is that of the costs alone, and it lowers the recall there. The gains from 3% on are those of the copy.

One pair of `BenchmarkShop` with one shard: the mix went from 1,595 to 1,350 µs at the same recall, and a price range from 2,792 to 1,814. A category with a brand went from 290 to 360,
and a range of 0.3% from 538 to 665.

## The planner's costs

They are profile times over counted rows, in ns at 128 dimensions.

| Work | Before | Now |
| --- | --- | --- |
| A code of a whole list | 1.1 | 2.7 |
| A single code | 19 | 51 |
| A listed row with its own centroid distance | 25 | 166 |
| A row that is scored exactly | 63 to 88 | 302 |
| A filter on a consecutive row, and on a candidate | 15, 15 | 40, 120 |

A first exact cost of 168 made the filter of 0.03% exact, and slower than before. It had omitted the row's centroid distance.

## Open

A rare substring filter on 300,000 rows took 3.3 times the CPU of the exact search on a cluster. With at most a twelfth of the lists tested before the exact scan, it takes 1.9 to 2.2 times.
A package test confirms the bound on the tested rows, so the rest has another cause. Recall audits and the proxy's repeated search are suspects; neither was checked.

The cause is the proxy's hedge: an approximate search is sent to a second replica after at most 15 ms, and an exact one only after a second. We inferred that from 1.7 full scans per search in a profile.
Later measurements [showed recall audits](filter-costs.md#a-rare-substring) instead.
