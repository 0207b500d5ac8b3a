# The stopping rule counts distinct lists

**Problem.** [The rule](stopping-rule.md) stopped too early for queries outside the topics of embeddings, at a recall down to 0.24. Two patches covered that, and both were expensive.

- [A wide search](hard-queries.md) required 8 times the confidence up to 131,072 rows. That tripled the codes of SIFT, of text embeddings and of `capacity`, and protected no large collection.
- The default effort required 2.8 times the confidence, which scanned 3.6 times the codes of effort 5 in `headline`.

**Cause.** The rule reads the 32 best rows as 32 samples. Outside the topics, they come from a few topics. Their bounds are then close together, and the rule divided its gap by that spread. So the searches
with the least evidence had the highest confidence: a gap of 5.6 to 9.5, against 4 for ordinary ones.

**Decision.** `progress.computeConfidence` has three changes.

1. It is multiplied by the square of the share of distinct lists among the 32 best rows, or of a third if that is more.
2. The gap is in units of a cosine instead of the spread, and a larger spread now raises the confidence.
3. The probe count over the mean rank counts only above 2, which random ranks give too.

A wide search requires 3 times the confidence instead of 8, and the default effort 1.7 times instead of 2.8. Beyond 5 times the calibrated count, the factor rises in proportion, up to 3.

## Method

We recorded the 48 best rows of each query and shard at 28 probe counts, with the true results among them, and replayed rules on the records. *Coverage* is the share of the true results in the probed
lists; the recall is about 0.01 lower. The records have no regions and no rounds.

**The powers and the threshold are fitted**, as those of the previous rule were. An evolutionary search chose among 20 values on 45 indexes, and we rounded its powers. There were then two held-out sets:

| Held-out set | The candidate rule | What changed afterwards |
| --- | --- | --- |
| 20 indexes of other shapes and seeds, and 13 with filters | Two query sets of 768-d topics had 0.915 and 0.961. | The powers, and the subtraction of 2 |
| 32 indexes with random parameters, 149 query sets | One had 0.953, and one in a cluster that needs a region 0.83 | A wide search kept a factor. |

The last check used none of these records: 21 shapes of an independent tester (a model) on a cluster, with new seeds. After audits had selected effort 5, the first 300 queries of each other query set had a recall of at least 0.984.
`TestInnerProductRecallHoldsWithALargeCommonComponent` then showed that `minRankRatio`, which we had deleted, is still needed: its recall was 0.82.
So is the ramp beyond the calibrated count. In `BenchmarkShape`, means of 8 rows among loose groups in 6 shards had 0.954 before, 0.942 without a ramp, and 0.961 with it; 56 other cases had at least 0.983. It adds 3% to the codes of `headline`, and 7% for its other clusters.

## Results

Records at effort 5, without the limit of a third, `minRankRatio` and the ramp. Each cell is the thousands of codes and the coverage.

| Rule | `headline`, hot queries | Its other clusters | A million rows | SIFT | Sentences | Lowest coverage |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 80, 0.984 | 1,276, 0.972 | 48, 0.992 | 73, 0.989 | 76, 0.999 | 0.962 |
| Before, without the factor of wide searches | 79, 0.984 | 1,276, 0.972 | 21, 0.987 | 22, 0.972 | 20, 0.986 | 0.244 |
| The square root of the share of the lists, no spread, a factor of 2 | 77, 0.985 | 1,953, 0.987 | 35, 0.995 | 39, 0.989 | 69, 0.999 | 0.984 |
| **Chosen** | 72, 0.985 | 1,537, 0.983 | 32, 0.994 | 39, 0.989 | 47, 0.998 | 0.970 |
| The same with a factor of 2 | 72, 0.985 | 1,537, 0.983 | 26, 0.993 | 30, 0.985 | 32, 0.995 | 0.959 |
| And the fourth root of the share of the lists | 69, 0.984 | 1,233, 0.979 | 23, 0.991 | 27, 0.984 | 25, 0.993 | 0.943 |

The third row is the commit "Weigh the confidence by the distinct lists of the best rows". The last two rows are cheaper, but leave no margin for a shape that nobody has tried.
**Queries unlike the rows of a large collection scan 20 to 30% more codes than before.**

`BenchmarkReplay` and `BenchmarkShop` (4 million rows), with the binaries sharing one core of a busy Xeon; one run per row, without the ramp. Equal code differed by up to 4% between such processes. Each cell is CPU µs over 6 shards, and the recall.

| Searches | Before | After | Thousands of codes |
| --- | --- | --- | --- |
| `headline` at effort 5, unfiltered | 740, 0.971 | 717, 0.972 | 78 to 73 |
| Its filter of 20% | 968, 0.966 | 856, 0.965 | 28 to 21 |
| Its mix | 816, 0.972 | 780, 0.973 | |
| Its mix at effort 8, with the rule of the third row above | 1,770, 0.994 | 1,069, 0.988 | Unfiltered: 285 to 147 |
| `shop` at effort 5, unfiltered | 928, 0.979 | 747, 0.976 | 69 to 43 |
| Its mix | 3,311, 0.989 | 3,020, 0.985 | |

So the default effort is 40% cheaper, and no longer has a recall of 0.994 in `headline`. Effort 5 gains little there.

**The error margin of a difficult query** now keeps a part of its share's discount, instead of losing all of it. By itself, that lowered the reranked rows of `shop`'s unfiltered unlike queries from 62,000 to 46,000, and their
recall from 0.991 to 0.986. The mix went from 3,020 to 2,750 or 2,930 µs.

## What failed

| Idea | Result |
| --- | --- |
| End effort 8 at 1.4, 2.1 or 3 times the lists at which effort 5 stops | Without the factor of wide searches, which a large collection lacks, new topics fell from 0.962 to 0.892, 0.922 and 0.938. |
| Stop at a ratio of the last list's distance to the k-th distance | The best rule for `headline` by 8%, but 3.6 times the codes on SIFT |
| Stop at the cosine that a row of the last list needs | 1.3 times the codes on `headline`, and 11 times on SIFT |
| Sort each list by norm, and scan a prefix | At equal coverage, 0 to 10% fewer codes for ordinary queries in 40% more lists. Other clusters gain 25%, and text nothing. |
| A lower threshold with a wider error margin | At equal recall, 17% fewer codes, 32% more reranked rows, and 2% less time |

## Wrong guesses

- **That no value of one query shows the groups.** Earlier attempts used the distinct lists to flag hard queries, and they do not separate those. As a factor, they only have to offset a wrong gap.
- **That only hard queries needed watching.** Without the limit of a third, queries inside a small group scanned up to 8 times the codes of before. With it, the worst of about 470 query sets scans 1.7 times as many, and
  their geometric mean 0.79 times.
- **That the tail of `headline` is waste.** 8% of its calls scan 38% of its codes. But they have a recall of 0.90 to 0.96 when they stop, and a client may send only such queries.
