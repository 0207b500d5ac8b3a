# A long search ends by the ranks of its hits

**Problem.** An unfiltered query of `shop` that is unlike the rows scanned 7.3 of 10 million codes. For 60 such queries, the best 7.6% of the rows held 95% of the 24 nearest, 15% held 99%, and 20% held 99.5%.

**Cause.** [The stopping rule](distinct-lists.md) reads the 32 lowest code bounds. For such a query those are the rows with the largest errors, and the margin even favors distant lists. Their mean rank was 10% to 15% of the lists,
against about 2% for the true neighbors. The rule's confidence then grew only when few lists were left.

**Decision.** Such a search finds its 32 nearest rows in each shard, and may end by the ranks of their lists. That can only shorten it.

- It applies to a difficulty of at least 6, with 524,288 matching rows, and not where the calibration shows groups.
- It starts at the calibrated count and 131,072 rows, and needs 24 distinct lists among the 32 rows.
- The sample has exact distances, so it is equal in both index versions, and with or without [compact rows](compact-rows.md).

The count is derived from one assumption: that the square roots of the ranks are exponentially distributed. The pooled ranks above have a lighter tail than that. A further neighbor then exceeds x times the sum of m roots with
the probability (1 + x)^-m, whatever their scale. The search sets that to the calibration's permitted loss of 0.018, divided by the effort's factor of the confidence. The limits above reuse constants of the other rule.

The threshold is at the 32nd hit instead of the shard's share of the results. That widens the codes' margin for a small limit, and returns the recall that the shorter scan loses.

## Results

`BenchmarkShop` with compact rows and AVX2, interleaved in one process on a busy host. Each cell is CPU µs, millions of codes, and the recall of 100 queries.

| Variant | Unfiltered | With a price range |
| --- | --- | --- |
| Before | 35,213, 7.0, 0.983 | 20,540, 1.9, 0.985 |
| **Chosen** | 20,702, 2.7, 0.981 | 20,407, 1.0, 0.987 |
| The margin lowered to that of the share's threshold, plus 0.25 | 23,704, 2.7, 0.980 | 16,457, 1.0, 0.988 |
| Before, at effort 8 | 42,686, 8.8, 0.995 | 29,782, 2.4, 0.996 |
| At effort 8, with half of the margin's gain removed | 27,069, 3.9, 0.992 | 21,219, 1.4, 0.995 |
| Another run: before | 29,540, 7.0, 0.983 | 13,767, 1.9, 0.985 |
| A loss of 0.04, with the lowered margin | 12,641, 1.7, 0.965 | 8,025, 0.6, 0.980 |
| A loss of 0.08 | 10,396, 1.1, 0.944 | 6,017, 0.4, 0.964 |

Equal work differed by up to 25% in time. The last two rows trade recall for time, and were rejected. In `test/recall`, which was written afterwards, a million 64-d rows in 2 shards went from 729,000 codes and 0.991 to 483,000 and 0.994. The table is for a difficulty from 3 on.

With both changes and the final limit, one run of the whole mix took 2,971 µs instead of 4,656, at an unchanged recall of 0.9808. Its unfiltered unlike queries took 22,289 instead of 48,456, with 3.2 million codes.
Without compact rows, and with a limit that admits about the same queries, a quieter run had 3,176 and 29,203.

**Cost.** Such a search computes about 100 more exact distances per shard. If its vectors are on a disk, those are reads. The hardest queries of `headline` take the sample too, and save no list: its unfiltered
searches rerank 473 rows instead of 405. With a difficulty from 3 on it was about 540, and with a limit on the centroid's distance instead 495.

## Shapes that were not used for the design

Thousands of codes and the recall of 200 queries at effort 5, without and with the rule. The host was too busy for times. In one shard of a million rows, the additional reranks cost about what the shorter scan saves (computed).

| Queries | A million rows, L2 | The same with uneven norms, inner product | 2 million in 3 shards, cosine |
| --- | --- | --- | --- |
| Other clusters | 610, 0.990 to 518, 0.991 | 683, 0.989 to 559, 0.990 | 1,552, 0.985 to 868, 0.994 |
| Gaussian | 785, 0.992 to 737, 0.991 | 655, 0.988 to 548, 0.989 | 1,646, 0.983 to 895, 0.992 |
| Other clusters, with a correlated filter of 60% | 345, 0.992 to 315, 0.996 | 391, 0.992 to 343, 0.992 | 951, 0.984 to 614, 0.994 |
| Other clusters, one hit | 464, 0.995 to 414, 0.995 | 513, 0.980 to 436, 0.985 | 1,146, 0.990 to 751, 1.000 |

## What failed

| Idea | Result |
| --- | --- |
| That the lists are ranked badly for such queries | Adding half of a list's squared radius to its score gave 12% fewer rows at a coverage of 97.5%, and 10% more at 99%. |
| The ranks of the 5 results that a shard needs anyway | By the same formula, they need over twice the lists. |

## Removed

An independent tester (a model) then searched 1.15 million products for [attributes that the lists do not follow](hard-queries.md#queries-far-from-every-centroid). After audits had raised the effort, those queries had a recall of
0.957 with this rule and 0.996 without it: their nearest rows are spread over all lists, which 32 samples from the first lists do not show, and the rule ignored most of the effort. It was in 86b5f5f0, and is removed.
We first blamed it for that shape's recall of 0.75 at effort 5. That was wrong: the code before it had 0.68.
