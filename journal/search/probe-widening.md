# When a search stops, if the nearest rows are gone

**Problem.** After deletes of whole clusters, recall@10 was 0.83 to 0.93, and with filters that select whole clusters 0.88 to 0.94.
Single queries got nothing right. Random deletes and filters were unaffected.

**Causes.** The test of the late lists was skipped whenever the observed depth exceeded the plan, even if the curve then asked for
no more lists. And compacted deletes, like a sparse scan, leave no rejected rows from which to observe a depth.

Each change by itself, in order, on 200,000 rows with 90% deleted by region, in 4 shards (200 queries; recall, lowest, kB):

| Change | 100 clusters | 2,000 clusters | Synthetic |
| --- | --- | --- | --- |
| Before | 0.867, 0.1, 42 | 0.852, 0.0, 78 | 0.939, 0.5, 165 |
| Always test the late lists | 0.976, 0.5, 74 | 0.852, 0.0, 78 | 0.940, 0.5, 166 |
| Widen while the middle probed centroid is as near as a result | 0.976, 0.5, 74 | 0.984, 0.6, 201 | 0.960, 0.5, 181 |
| A late share of 0.18 where lists have shrunk | 0.978, 0.5, 77 | 0.984, 0.6, 201 | 0.967, 0.5, 192 |

**Choice.** All three, with these corrections:

- The centroid is compared with the shard's share of the global results, not with its pruning threshold. With the threshold,
  selective filters on 15 shards read up to 21% more, and now up to 6%. For a 0.1% filter there, that is still about 18% more CPU time.
- The rule asks for 3 lists per near centroid, times the factor by which the collection has shrunk. With 2 lists and no
  factor, two thirds of 1,000 clusters deleted gave 0.922, with 4 lists 0.938, and now 0.956.
- Shrinking is judged for the whole collection. The size of the probed lists also fired for ordinary inner-product queries, whose
  best lists are small: 38% more bytes. From a factor of 1.5 instead of 2.5, half-deleted random rows read twice as much.

A late share of 0.18 for every correlated filter gained about 0.01 for 30 to 100% more bytes, and was dropped.

## Small tenants

For 800 rows in 8 tight clusters, one query in a few thousand still got nothing right: a near list held k rows of one cluster, and
a better cluster lay in a list of low rank. No statistic of the probed lists shows that. An exact scan of up to 1,024 matches
fixed it, but took a random 0.1% filter on 1M rows from about 165 to 235 µs. The scan is now exact only if the candidates occupy
clearly fewer lists than random rows would.

The rules are still heuristics, and the lowest recall in the tests is 0.956. One stopping rule should replace them.
