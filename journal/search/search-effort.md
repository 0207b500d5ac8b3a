# One effort instead of a second pass

**Problem.** Five signs selected the searches for a second pass ([BUG-207](../bugs/bug-207-recall-of-correlated-rows.md)). They missed a quarter of the queries outside
loose groups ([BUG-794](../bugs/bug-794-recall-of-loose-groups.md)), and the pass doubled the bytes that `headline` reads. No single stopping threshold suits both.

**Decision.** A search has one effort. The default, 8, requires 2.8 times the earlier confidence and needs no knowledge of the data. A caller that has measured its
queries may select a lower one. Two measurements on the query node keep that from hurting a minority of hard queries:

1. **The probe ratio.** Beyond the calibrated count, the required confidence grows with the square of the excess, up to that of the default.
2. **Dependent evidence.** If a quarter of the best rows repeat another one, the effort rises by the factor of the repetition, and the margin to 3 deviations.

[hard-queries.md](hard-queries.md) has since replaced the first of them.

`progress.computeGrowth` is the whole stopping rule, as a pure function. The second pass, four of its five signs and the per-list radii are deleted.

## Results

`test/searchbench`, 300 queries, one run. Each cell is the recall@10 and the kB of codes and vectors. Recalls and the first two columns' bytes are of the same
queries; the last two columns' bytes are of 300 others.

| Case | d58eb88 | Effort 5, no measurement | Effort 5 | Effort 8 |
| --- | --- | --- | --- | --- |
| `headline`, unfiltered | 0.980, 2,817 | 0.980, 1,390 | 0.981, 1,988 | 0.995, 4,253 |
| The same, filter of 10% | 0.979, 4,821 | 0.979, 2,180 | 0.983, 6,618 | 0.997, 10,139 |
| The same, other clusters | 0.973, 76,312 | 0.954, 19,891 | 0.970, 64,259 | 0.992, 107,454 |
| The same, correlated filter | 0.998, 63,920 | 0.981, 5,048 | 0.985, 16,530 | 0.995, 18,913 |
| Outside loose groups | 0.935, 8,469 | 0.896, 2,648 | 0.955, 7,187 | 0.994, 8,279 |
| The same in 6 shards | 0.986, 21,881 | 0.898, 6,987 | 0.971, 13,316 | 0.987, 13,897 |
| Outside groups of variants | 0.998, 5,508 | 0.894, 1,477 | 1.000, 5,868 | 1.000, 5,998 |
| Tight clusters, filtered | 0.999, 389 | 0.920, 238 | 0.993, 378 | 0.996, 386 |
| Common component, filtered | 1.000, 2,255 | 0.662, 832 | 1.000, 1,467 | 1.000, 1,473 |

So the protection of a minority costs `headline` 40% more bytes at effort 5. Almost all of that is in 6% of its searches.

## Which measurement separates the hard queries

We recorded 21 values for each query and shard at effort 5, and replayed rules that switch a flagged search to effort 8.

| Flag | Outside loose groups | Outside variants | Flagged in `headline` | Its codes |
| --- | --- | --- | --- | --- |
| The five signs | 0.926 | 0.960 | 1% | 1.28 |
| Nearest centroid beyond the typical distance, or dependence | 0.897 | 0.960 | 6% | 1.27 |
| Difficulty above 2, or dependence | 0.899 | 0.960 | 10% | 1.70 |
| Probe ratio above 1.5, or dependence | 0.933 | 0.960 | 1% | 1.17 |
| Probe ratio above 1.05, or dependence | 0.962 | 0.960 | 6% | 1.54 |

**Nothing that the proxy knows separates them.** The nearest centroid is at 0.66 to 0.97 times the typical distance outside loose groups, and at 0.36 to 0.93 in `headline`.
As a ramp instead of a step, the powers 1, 2 and 4 of the probe ratio gave 0.950, 0.955 and 0.957, for 1.34, 1.41 and 1.49 times the bytes.
The power and `minRankRatio` are round numbers that were chosen on these synthetic shapes. No real data set was measured.

## Wrong guesses

- **That effort 8 alone fixes every known shape.** It gave 0.56 with a large common component and a filter that removes the largest tenth, and some searches among near
  duplicates found no true result.
- **That a search never needs to scan a list again.** Near duplicates share one code error. More lists at the old margin gave 0.960, and effort 10 gave 0.961. So a search
  that finds dependent evidence starts again with the wide margin, usually after its first round.
- **That dependence should select the highest effort.** A collection that has every row twice would scan most of its codes. The effort now follows the share.
- **That a large gap means a falling yield.** With a common component, the gap was 20 to 46 while the best rows were spread evenly over the probed lists. `minRankRatio`
  raised that case from 0.896 to 0.986.
- **That a sparse plan's rows are in different lists.** A filter that selects whole groups had 0.80 at effort 5. Counting distinct lists in the depth factor gave 0.98.
- **That lists without a result are done** once regions have given k hits. The result share now counts one more hit.

## The reference of an audit

`ReferenceEffort` continues a default search for one round, to 8 times its lists and at least 2 million rows. So it costs at most a constant, or 8 times the default,
at any size. It had a recall of at least 0.996 in all 22 cases, and read 57 MB in `headline`.
