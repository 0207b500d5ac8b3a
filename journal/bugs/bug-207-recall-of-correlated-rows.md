# BUG-207: recall below 0.95 with near duplicates, correlated filters and tiny queries

**Finder.** Independent testers (models) of reads. The manual listed the key hash, the common component and the cosines as limits.

**Symptom.** Mean recall@10 with default parameters. The first five rows are the testers' scripts on a cluster, with their figures for "before". The others are package tests.

| Rows and search | Before | After |
| --- | --- | --- |
| Groups of 50 near duplicates | 0.84 to 0.87 | 0.997 to 0.999 |
| Tight clusters, and a filter that selects a tenth of them | 0.88 to 0.93 | 0.999 |
| Inner product, and a filter that keeps the small norms | 0.88 to 0.90 | 0.999 to 1.000 |
| A filter that matches one shard of 8 | 0.88 | 0.999 |
| An inner-product query of scale 10^-25 | 0.23 to 0.30 | 0.999 |
| Loose groups of 200, a query outside them, and a filter on the groups | 0.745 | 1.000 |
| Sparse rows, and a filter on their largest element | 0.839 | 0.970 |
| Inner product with a large common component, and a filter on the norm | 0.297 | 1.000 |
| A range search among near duplicates | 0.937 | 0.999 |

## Causes and fixes

**The stopping rule had premises that nothing checked.** It takes its 32 best rows for independent samples, but near duplicates are one. Their code errors are also one, so
a margin of 1 to 2 deviations lost whole groups. It assumes that a list's yield falls with its rank, which a correlated filter or uneven list radii break. And the
calibration's queries are rows, so it knows nothing of a query outside the clusters.

Until [the effort](../search/search-effort.md) replaced them, `premises.go` tested the premises after the last round, and `verify.go` searched again if one was in doubt. The second pass
models a row's cosine as normally distributed. It measures the deviation for each query, on a sample of codes and on the tail of the best rows. It only adds hits.
Training is unchanged: the search detects a calibration that does not apply, which also covers released codebooks.

**A node pruned for its share of the results.** The proxy repeated the search only if the total was short, and the nodes then still pruned for their shares. Now it repeats if
the merge uses up a node's share, or if a chi-squared test finds the hits on too few nodes. A search without `returns_share`, which includes an iterator's page, has a `hash_fraction` of 1.

**`measureRadius` squared in float32.** A tiny query had the norm 0, so the regions of large rows were skipped. It now uses float64 outside the safe range.

## Failed attempts

We compared rules on about 60 synthetic shapes of 120,000 to 1,000,000 rows, with up to 9 filters each. The thresholds are round numbers, chosen on those shapes and on the cost of `headline`.
No real data set was measured.

- **Few distinct lists among the best rows, or a small spread, as the sign.** The first fired for a quarter of ordinary searches, and both missed groups that are divided among shards.
- **One graded measure of similarity.** It scanned three times the codes of `headline`, and still left loose groups at 0.79 to 0.91.
- **Verifying every query that needs 1/32 of the lists.** That is about 2% of the searches of `headline`, but it scanned 2.4 times the codes for no gain.
- **A sample's deviation alone.** Sparse rows have a heavy tail, and stayed at 0.94.

## Cost

`BenchmarkScenario/headline` of `test/searchbench`: 10 million rows in 6 shards, three runs alternated with a3fa6a5 on a busy host. CPU time is the median for all shards.
"After" includes the other fixes of this release, whose part of the cost was not measured apart.

| Search | Codes | kB of codes and vectors | CPU µs | Recall |
| --- | --- | --- | --- | --- |
| Unfiltered | 66,000 to 75,600 | 1,395 to 1,597 | 487 to 667 | 0.982 to 0.980 |
| Random filter of 10% | 112,600 to 151,900 | 2,308 to 3,156 | 1,011 to 1,493 | 0.981 to 0.979 |
| The scenario's mix | | | 580 to 794 | 0.983 to 0.981 |
| k = 200 | 135,300 to 153,200 | 3,350 to 3,757 | 1,432 to 1,982 | 0.977 to 0.977 |
| Queries of other clusters | 1,055,000 to 2,822,000 | 22,446 to 63,540 | 6,114 to 22,804 | 0.956 to 0.965 |
| Correlated filter of 10% | 197,000 to 2,653,000 | 4,191 to 60,539 | 2,835 to 31,122 | 0.984 to 0.998 |

This benchmark has no proxy, so it lacks the repeated searches. By calculation, chance alone repeats about 1% to 3% of them. That rate and the cost of an iterator's pages were not measured.

## Tests

`correlation_test.go` in `test/recall`, and `TestSearchIsRepeatedInFullIfItsBestHitsAreOnFewNodes` in `internal/role/proxy`. Each failed without the fix.

## Float32 rounding

**Symptom.** Almost parallel rows had a recall of 0.66 under the cosine. Under L2, rows with one unscaled feature had 0.885 to 0.945 with filters. `exact` had the same
recall, against a float64 reference that accepts ties, so rounding was the cause.

**Failed attempt.** A float64 inner product alone raised 0.66 only to 0.72, because the rounded scores tie.

**Fix.** A row is scored in float64 unless its float32 distance and the worst-case error exclude it. The node returns the rounded distance and its residual, and the proxy
selects the hits by both. Iterators keep float32, so that a cursor means the same on every release.

**Rejected option.** At first, a node used float64 for every search without an iteration. Beside a replica of a3fa6a5, five pages of almost parallel rows then had only 35 distinct rows,
and the first release's proxy does not mark an iterator's pages. The proxy now requires `float64_ranking`, and only if every replica has it.

**Regressions.** An independent tester (a model) of histories found two. Pages repeated rows if a proxy of a3fa6a5 answered some, so the leader now tells the proxies which features they all
have (`TestRoutingHasTheFeaturesThatAllProxiesShare`). And equal scores were no longer in key order, so the proxy now sorts the selected hits (`TestHitsAreSelectedByResidualAndReturnedByKey`).

**Tests.** `TestAlmostParallelRowsAreOrderedByCosine`, `TestRowsOfEqualFloat32DistanceAreOrderedInFloat64`, `TestSearchHasFloat32DistancesUnlessItRequiresFloat64Ranking`,
`TestSearchIsRankedInFloat64OnlyIfEveryProxyAndReplicaHasTheFeature`, `TestMergeOrdersEqualDistancesByResidualBeforeKey`. The executor's recall tests now have a float64 reference: the float32 one gave
`TestOutliersDoNotRaiseTheCost` 0.9. On a cluster, the recall of 12,000 almost parallel rows went from 0.52 to 1.000 when the last node of a3fa6a5 had restarted.

**Cost.** `BenchmarkCase` of `test/searchbench`, median CPU µs of three alternated runs on an idle host: a default search of 6 shards went from 914 to 919, k = 100 from 1,699 to 1,737, a filter
of 0.1% from 566 to 605, and 768 dimensions from 1,731 to 1,743. A response has 4 more bytes per hit.

## Clustered product variants

An independent tester (a model) once measured 0.93 on such rows, but its script is lost. We did not reproduce that, and left the stopping rule unchanged. We tried 103 seeded shapes of categories,
products and 3 to 150 variants, with 50,000 to 400,000 rows of 16 to 384 dimensions, in every metric. The queries were new products and new variants, also with a filter on the product.

| Shapes | Lowest mean recall@10 |
| --- | --- |
| 68 in package tests, in 1 to 6 shards | 0.981 |
| 29 imported into clusters of 1 to 4 query nodes | 0.990 |
| 6 inserted in the order of their categories | 0.990 |

## What remains

- A search iterator returns each row once, but in the order of float32 scores.
- The signs are statistical, so recall is measured and not proved. Sparse rows with a correlated filter have 0.97. Loose groups in a million rows had 0.958 with a filter
  before the last sign was added, and were not measured again.
