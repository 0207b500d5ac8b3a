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

## Still weak

Gaussian queries of norm 11 against SIFT rows of norm 512 had recall 0.31 with the cap at 8: all rows are
equally far from such a query. Calibrating on a sample of real queries is not built.
