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
