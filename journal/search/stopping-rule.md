# One stopping rule

**Problem.** The calibrated probe count was corrected by late shares with three limits, an observed depth, a test of the centroids and a test
for correlated filters: see [index-probing.md](index-probing.md). They doubled the count, so queries unlike the rows overshot. And they missed the users'
normal case: single words against sentences had a recall of 0.92 to 0.93.

**Method.** We recorded, for 200 to 1,000 queries of 38 cases, each list's score and size, and the rank, estimate and distance of the near rows.
The cases were synthetic rows (1M to 10M, 128 and 768 dimensions, three metrics, 1 to 15 shards, random and correlated filters, a stale codebook), tight
clusters, 1.45M SIFT descriptors, and 116,000 `all-MiniLM-L6-v2` embeddings of WordNet. Each rule was replayed on these records. A rule is usable if one
threshold fits all cases.

| Rule | Threshold for a coverage of 0.965, k = 10 | Verdict |
| --- | --- | --- |
| A multiple of the calibrated count | 0.5 to 0.75 for ordinary queries, up to 2.1 for unlike ones, up to 14 for correlated filters | The cheapest for ordinary queries |
| The last list's score over the k-th distance | 1.2 to 2.0 under L2 | Halves the cost of unlike queries, but fits no other data or metric |
| Lists probed over the mean rank of the 64 best rows | 2 to 10 | Noisy for ordinary queries |
| The remaining share under a fitted exponential decay | Varies 20 times | Twice the cost for ordinary queries |
| The score gap over the spread of the best rows | 1.7 to 5.6 | The most uniform |
| **A product of the first, third and fifth** | One | Chosen |

The powers came from a random search, and were rounded. **Fitted on synthetic rows alone, the rules gave short text queries only 0.87 to 0.94**, so the final
fit included the text and SIFT cases. Their results below are therefore not independent. The factor of all lists over those probed rests on that one small text set.

| `searchbench`, 300 queries | Codes before | Recall | Codes after | Recall |
| --- | --- | --- | --- | --- |
| 10M in 6 shards | 80,800 | 0.985 | 65,400 | 0.982 |
| The same, k = 200 | 165,000 | 0.981 | 135,000 | 0.977 |
| The same, other clusters | 1,409,000 | 0.959 | 1,012,000 | 0.955 |
| 1M | 15,700 | 0.979 | 18,000 | 0.983 |
| 1M in 6 shards | 19,800 | 0.975 | 24,000 | 0.983 |
| 1M, other clusters | 349,000 | 0.982 | 272,000 | 0.977 |
| 1M, cosine, other clusters | 794,000 | 0.997 | 536,000 | 0.987 |
| 1M, inner product with norms from 0.5 to 2 | 25,700 | 0.974 | 73,200 | 0.987 |
| The same, other clusters | 324,000 | 0.989 | 533,000 | 0.988 |
| 1M, stale codebook | 209,000 | 0.981 | 143,000 | 0.977 |
| SIFT | 29,000 | 0.982 | 27,000 | 0.979 |
| Sentences | 10,200 | 0.983 | 11,400 | 0.985 |
| Words against sentences | 15,900 | 0.922 | 28,100 | 0.959 |
| The same in 6 shards | 22,500 | 0.932 | 38,000 | 0.963 |

## Wrong guesses

- **That half of the scan could go.** With its own best multiple, the first case needs 52% of the previous codes. No rule that also kept the other cases
  got below 70%, because a node sees only about two results, and what it measures is noisy.
- **That one power corrects for reading 32 rows in place of the results.** Under a filter of 0.1% to 1%, the search took 2 to 3 times as long, at a recall of over
  0.99. Taking the correction from the calibrated curve fixed that, but gave tight clusters a recall of 0.87 after deletes, because their curve has a step. So only a
  sparse plan gets the larger power.
- **That small tenants need no special case now.** The 32 best rows of a tight cluster are one sample, and some searches found no true result.

## Open

The inner product with uneven norms scans 2.8 times the codes of before. The lowest bounds there belong to rows with large errors, which are in any list.
In the replay, ordering the rows by their estimate less one deviation, instead of two, saved a third. It needs a new threshold.
