# Which searches get more than their effort

**Problem.** [The effort](search-effort.md) raised a search to the default once it outgrew its calibrated count. That was too costly and too weak at once.

- **Too costly.** Half of `headline`'s queries come from a hot region, which selects clusters without regard to their size. 7% of those outgrow the count, and they are the longest searches already.
  The required confidence then grew faster than the confidence itself, so the ramp was in effect a step. It doubled the mean number of codes for 0.003 of recall.
- **Too weak.** An independent tester (a model) searched embedding-like rows, in topics of 100 to 200 rows, for new topics. The recall was 0.63 to 0.93 at effort 5, and down to 0.85 at the default, where
  d58eb88 mostly had 0.97 or more. Such a search often stops *within* its count: its best rows are a few topics, so their spread is small and the gap looks large.

**Decision.** `computeRequiredConfidence` has three parts.

1. **A steep calibration curve raises every search.** If the lists grow faster than the square root of k, a row's neighbors are its group, and the count for 10 says nothing about a query outside the groups.
   A query inside a group has the higher confidence at once, so it costs little more. This holds at any size, and needs no new stored value.
2. **A wide search gets 8 times the confidence while it is cheap**, which is up to 131,072 rows. That covers the groups that the curve hardly shows, and leaves long searches alone.
3. **The ramp to the default starts at 4 times the count**, instead of 1.05.

The constants are powers of two that were chosen on the synthetic shapes below, so those are no independent test. No real data set was measured.

## Results

`test/searchbench` with added cases, at effort 5: one run of 150 to 600 queries. Each cell is the recall@10 against `ReferenceEffort`, and the thousands of codes.

| Case | Curve's factor | No raise, as in a3fa6a5 | Before | Parts 2 and 3 | All three |
| --- | --- | --- | --- | --- | --- |
| `headline`, queries anywhere | 0.2 | 0.977, 66 | 0.978, 95 | 0.977, 73 | 0.977, 73 |
| `headline`, hot region | 0.2 | 0.974, 75 | 0.977, 142 | 0.974, 83 | 0.974, 83 |
| A million of its rows in one shard | 0.9 | 0.981, 17 | 0.983, 39 | 0.987, 56 | 0.987, 56 |
| Outside loose groups | 2.4 | 0.896, 118 | 0.960, 346 | 0.974, 357 | 0.990, 376 |
| The same in 6 shards | 1.7 | 0.892, 331 | 0.969, 645 | 0.969, 635 | 0.970, 638 |
| 200,000 x 384, old topics | 1.1 | 0.995, 17 | 0.996, 22 | 0.999, 38 | 0.999, 38 |
| The same, new topics | 1.1 | 0.795, 26 | 0.852, 49 | 0.994, 123 | 0.992, 121 |
| The same, means of 8 rows | 1.1 | 0.753, 38 | 0.934, 94 | 0.994, 158 | 0.995, 159 |
| 200,000 x 768, new topics | 85 | | Effort 8: 0.861, 82 | 0.992, 142 | 0.992, 147 |
| 600,000 x 256, old topics | 3.8 | | Effort 8: 0.997, 24 | 0.991, 24 | 0.994, 33 |
| The same, new topics | 3.8 | | Effort 8: 0.964, 141 | 0.893, 158 | 0.993, 198 |

The lowest result was 0.959, for means of 8 rows among 200,000 x 768 under the inner product, with parts 2 and 3.

**The cost is in small collections.** A million ordinary rows scan 46% more codes than before and 3.3 times those of a3fa6a5, although the median search is unchanged at 9,000. `capacity` has that shape.
Their curve is about as steep as that of the 384-d topics, so part 2 cannot be limited to steep curves.

## On a cluster

`bench --scenario headline --warmup 5s --baseline 20s --until finalized --tail 30s` on a 32-core AMD EPYC without AVX-512, one run per row. No run had a failed search or a violation.
The new build also has resident files, ordered codes and [faster audits](recall-audits.md#audits-under-overload), so these are not this change's own gains.
Before all four, two runs with other seeds had 2,100 to 3,000 µs on the query nodes, and one failed 27,559 searches. Triples are the baseline, the restart and the conversion.

| Seed | Build | Stolen cores | Query node µs per search | Proxy µs | Worst window, ms | Recall |
| --- | --- | --- | --- | --- | --- | --- |
| 771300 | a3fa6a5 | 4.1 | 1,563, 1,680, 1,479 | 381, 475, 364 | 4,377 | 0.970, 0.980, 0.978 |
| 771300 | New | 1.5 | 1,359, 1,649, 1,471 | 388, 419, 389 | 167 | 0.976, 0.984, 0.981 |
| 771301 | a3fa6a5 | 0.02 | 1,218, 1,371, 1,312 | 334, 313, 329 | 25 | 0.975, 0.977, 0.973 |
| 771301 | New | 0.04 | 1,362, 1,637, 1,390 | 405, 407, 386 | 61 | 0.968, 0.974, 0.980 |

Only the second pair had a quiet host, and in it the new build is still the slower one. Its recall of 0.98 in the conversion suggests that audits had raised an effort to 6; we did not trace that.

One profile of unfiltered searches in `test/searchbench`, with AVX2 on generation 2 and a busy host, shows what remains of about 800 µs. None of these parts was reduced.

| Part | Share |
| --- | --- |
| Scan kernel, at 5 ns per code | 47% |
| Reranking 390 candidates | 24% |
| Sorting the evidence, the test of dependence and the stopping rule | 11% |
| Planning | 5% |
| Exact distances of the finalists | 4% |

## What failed

| Attempt | Result |
| --- | --- |
| One last round of up to 2.8 times the lists, instead of the ramp | The hot region had 90 to 102, and loose groups fell to 0.930 to 0.954. |
| The same with a threshold that grows with the shard count, or with the difficulty | 80 to 91, and loose groups had 0.935 to 0.941. |
| A sign from the best rows: their distinct lists, the cosines of their residuals, their radii, the distance of the last list | None separates the hard queries from the tail of `headline`. A logistic regression of up to three values separated them only through the number of lists, which is the size of the test sets. |
| Part 2 with the confidence of effort 8 or 9 | New topics had 0.949 at 384 dimensions with effort 8, and 0.897 at 768 under the inner product with effort 9. |
| Part 2 as a factor of each effort's own confidence | The median search of a million ordinary rows at the default rose from 15,000 codes to 133,000. |

The wrong guess was that the evidence of one query could show the groups. The calibration had measured them all along.
The tail of `headline` is hard too: without a raise, its 7% have a recall of 0.91. The promise is a mean, and they no longer get the default.

## The resulting rules

A request's *effort*, from 1 to 12, scales the first round, the confidence that the rule requires, and the error margin of the codes. The default is 8.
Since [the rule counts distinct lists](distinct-lists.md), a query node raises the effort of a hard query as follows:

| Evidence | Typical cause | Effect |
| --- | --- | --- |
| The search needs more lists than the calibrated count, or 1/64 of all | A query outside the topics of embeddings | It requires 3 times the confidence of effort 5, until its lists hold 131,072 rows of the collection. |
| It needs over 5 times the calibrated count | A query unlike the rows, a filter that correlates with the vectors | The required confidence rises in proportion, up to 3 times that of effort 5. |
| The calibrated count grows faster than the square root of k | Rows in groups, such as the topics of embeddings | Every search requires up to 3 times that confidence. A query inside a group usually has that at once. |
| A quarter of the best rows are much nearer to each other than to the query | Near duplicates, tight clusters | The search starts again with an effort of 9 to 12, and the widest margin. |

A result depends only on the query, k, the filter, the index and the effort.

## Queries far from every centroid

An independent tester (a model) built 1.15 million 160-d products, each the sum of one of 700 types and 12 of 300 attributes, with queries that name three attributes and have another encoder's offset.
As 5% of the traffic they had a recall of 0.68, while `status` showed 0.98, and the first 300 after a shift had 0.81. With 500,000 rows in two shards they had 0.99, so no earlier check had seen it.

**Cause.** The lists follow the types, so the results are in any list. Such a query has the highest difficulty, 32, which multiplies its calibrated count. It therefore stopped *within* that count, and the ramp for unlike
queries, which reads the ratio to the count, never began. The factor of wide searches ends at 131,072 rows, which its first round exceeds. Audits measure a class's mean, and cannot see a minority.

`TestRecallOfQueriesForAttributesThatTheListsDoNotFollow`, 60 queries per cell, at effort 5 and at the default:

| Required confidence | Only attributes | And a weak type | MB read at the default |
| --- | --- | --- | --- |
| Before | 0.742, 0.857 | 0.805, 0.853 | 12, 8 |
| Times the difficulty over 8, up to 3 | 0.935, 0.962 | 0.887, 0.902 | 20, 13 |
| **Times 8 (difficulty / 32)^2** | 0.990, 0.995 | 0.993, 0.998 | 28, 25 |

The factor exceeds 1 from a difficulty of 11.3. Among 400 synthetic queries like those of `headline`, the highest was 9.4. Unlike queries as in `shop` had 3 to 23, and already scan most lists.
**The constant is fitted to this shape,** whose queries now scan nearly every code. The cost on real text embeddings was not measured.

A class of its own for difficult queries would let audits measure them. It was not built, because a proxy selects the effort before it ranks the lists.
