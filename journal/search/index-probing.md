# How many lists a search probes

**Problem.** Recall@10 must be 0.95 without tuning, for each metric, k and filter. Training sees only a
sample (6% of 10M rows) and no real queries.

**Choice.** Training measures one curve, lists against neighbor depth. The k-th neighbor in the collection
is taken to be as far as the (k × sample share)-th in the sample. Larger k, filters, deletes, shrinking and
a minimum distance all become a larger depth on that curve.

The figures are for 1M × 128-d rows, k = 10, and 300 to 500 queries (±0.004). The synthetic generator was
still being tuned, so compare only within a row. Times are omitted: the machine was shared.

| Change | Before | After |
| --- | --- | --- |
| Coverage target 0.968 → 0.977 | recall 0.954, 30 lists | 0.966, 35 lists |
| Rank bias per list, inner product | 188 lists | 94 lists, at recall 0.97 |
| Rank bias per list, L2 on real SIFT | 50.6 lists | 47.7 lists, at recall 0.965 |
| Depth from the rows nearer than the results; filter on the nearest 10% of the space | recall 0.893 | 0.948, and 0.965 with the higher target (generator changed between the first two) |
| Difficulty cap 8 → 32; isotropic Gaussian queries | recall 0.875 | 0.981, with 968 of 2,500 lists (generator changed) |

## Wrong guesses

- **That sample coverage equals recall.** It is about 0.012 higher. A sample row has pulled its centroid
  toward itself, and the error bound prunes about 0.002.
- **That the share of rejected candidates measures a filter.** It does for a random filter. A correlated one
  rejects the few thousand nearest rows, while the error bound admits a few hundred matching rows behind
  them, so the ratio was many times too low. Counting the rejected rows that rank before the k-th accepted
  one is unbiased but noisy, so it is used only when it clearly exceeds the ratio.
- **That rows below a minimum distance are like filtered rows.** Recall for ranks 280 to 300 was 0.89 to
  0.92. They are now counted exactly.
- **That ranking by the centroid's inner product is enough.** The best rows of an inner-product search are
  in wide lists. Training now tries 7 multiples of each list's radius as a bias.
- **That contrast alone detects a query unlike the rows.** Cosine recall stayed at 0.935 for Gaussian
  queries until the centroid distance became a second factor.

## Queries that the calibration misjudges

`BenchmarkCase` (1M rows, 300 queries) had recall 0.89 to 0.93 for queries unlike the rows in all three metrics, and
0.89 for a codebook trained on the first half of rows that arrive in cluster order. The difficulty factor was too low for
them, and raising it for all would tax ordinary queries.

The search now doubles its lists while the worse half of them has given a large share of its candidates. The k results
alone are too few to tell, but the candidates are hundreds. Each cell is thousands of codes, and recall:

| Share limit | Ordinary, L2 | Gaussian, L2 | Other clusters, inner product | Stale codebook |
| --- | --- | --- | --- | --- |
| Off | 20, 0.978 | 58, 0.893 | 83, 0.918 | 43, 0.889 |
| 0.12 (first guess) | 80, 0.996 | 880, 0.999 | 711, 0.994 | 368, 0.991 |
| 0.25 | 24, 0.983 | 306, 0.990 | 219, 0.984 | 105, 0.956 |
| 0.33 | 20, 0.978 | 92, 0.923 | 101, 0.938 | 56, 0.913 |
| 0.32, and 0.24 from difficulty 2 | 24, 0.982 | 347, 0.992 | 240, 0.986 | 112, 0.957 |
| 0.32, and 0.24 from difficulty 3 | 23, 0.981 | 299, 0.987 | 208, 0.971 | 99, 0.949 |

On the `headline` shards, in interleaved runs, the lower limit cost 18% from difficulty 2 and 9% from difficulty 3. We use
0.35, and 0.23 from difficulty 3. Raising the error bound for difficult queries gained only 0.002 to 0.006 by itself.

Fewer probes by default do not pay: on `headline`, 85% of them gave 0.962 instead of 0.971, but real text embeddings and
the inner product are at 0.96 already.

## A stale codebook

With twice the lists, the codebook from the first half of the clusters had recall 0.933. Queries into the unseen half had a median difficulty
of 3.3 and needed 3.5 times more lists than that gives. Their distance to the centroids was below the 90th percentile of ordinary queries,
so a higher power of that excess failed: 0.936 with 6 and 0.937 with 10. Their lists, however, have grown since training, which costs an
unchanged collection nothing to test. For lists that have grown by half:

| Share limit, from a difficulty of | Codes | Recall |
| --- | --- | --- |
| As elsewhere | 77,000 | 0.933 |
| 0.14, 3 | 196,000 | 0.955 |
| **0.18, 2** | 168,000 | 0.970 |
| 0.14, 2 | 261,000 | 0.980 |

The cost for a collection that has grown without new clusters was not measured.

## Small collections

`bench --collections 1000` once had recall 0.940. Stale reads were the first guess, and wrong: 4 collections of 1,000 rows under 1,500 written
rows/s had 1.000. A new run of the 1,000 had 1.000 until its busiest collection passed 4,096 rows and got a codebook, then 0.992 and 0.986. That
collection drifts about 100 times faster than the mean, away from the queries, and a codebook of under 32 lists measures no difficulty.

A search now probes at least 8,192 rows, which is all of such a codebook's lists. With that floor, a stale codebook for 100,000 rows went from
0.893 to 0.958, and 4,400 quickly drifting rows in a cluster from 0.985 to 0.997. The figure of 0.940 itself was not reproduced, and the run
of 1,000 collections had a recall of 1.000 with the floor, on 68661bd.

## Repeated vectors

A benchmark whose sample happened to hold only copies of 10 vectors had recall 0.45: identical centroids filled the best
ranks. Training now drops repeated sample rows, which gave 0.999 there. With a fair sample of 20% copies it gains nothing:
recall 0.972 before and 0.973 after, with 46 lists instead of 37.
