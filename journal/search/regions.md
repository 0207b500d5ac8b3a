# Rows that the stored index cannot find

**Problem.** 20 large rows in 200,000 took inner-product recall to 0.4, and 20 outliers or three distant groups made an L2 search
read every row. Formats are frozen, and existing collections must benefit.

**Causes.** Centroids, the training sample, code factors and the query's table all have about 8 bits relative to the codebook's one
mean. For groups that are 1,000 times their radius apart, a centroid's rounding error exceeds the group, so no stored codebook can
describe them. Outliers move the mean, which makes all other rows one such group. Under the inner product, a list's rank says
nothing about a row that is much larger than its centroid.

**Choice.** A node derives *regions* from the float32 vectors: small in-memory indexes with their own mean. A wrapper calls the
ordinary search once per region and merges the hits, so the loop knows little about them. Training also drops rare outliers.

The figures are recall@10 and the kB of codes and vectors read per search, from `test/recall/recall_test.go`: 100,000
32-d rows, 2% of them unflushed. Ordinary rows take about 100 kB.

| Rows | Before | After | By |
| --- | --- | --- | --- |
| Inner product, 20 rows × 30 | 0.728, 166 | 1.000, 106 | Large rows |
| Inner product, 1,000 rows × 3 after training | 0.921, 202 | 1.000, 241 | Large rows |
| Inner product, log-normal norms | 0.949, 121 | 1.000, 222 | Large rows |
| L2, 20 rows × 10^7, new codebook | 1.000, 17,517 | 0.998, 103 | Training |
| The same, released codebook | 1.000, 17,517 | 0.995, 378 | Oversized lists |
| L2, 3 groups at 100 | 0.994, 556 | 0.999, 105 | Clusters of lists |
| L2, 3 groups at 1,000 | 0.987, 4,595 | 1.000, 183 | Clusters of lists |
| Cosine, 3 groups at 60 | 0.997, 1,047 | 0.995, 141 | Clusters of lists, without the norm term |

What remains above 100 kB in the L2 rows is mostly the unflushed rows.

## Options that were not built

- **Several means in the codebook.** It is the cheapest fix at run time, but a new format, and leaves stored data as it is.
- **Retraining.** It repairs a moved mean, but not distant groups.
- **Codebooks that a replica's segments share.** Merges would copy codes instead of training. It needs state that outlives a
  merge, which belongs in an index that is maintained incrementally.

## Wrong guesses

- **That the centroids reveal every failure.** With one outlier in a group of lists, the assignment put all rows into a list
  outside the detected cluster. Oversized lists now count too, which also covers a group that arrives after training.
- **That every oversized list gains.** With 20% copies of 10 vectors, ordinary queries read 2.8 times the bytes, because each
  visited the other rows of those lists. Such lists stay as they are.
- **That twice the trained norm is large.** With norms from 0.5 to 2, `BenchmarkCase/inner-product` read about 270 kB more for no
  needed recall. The limit now follows the deviation of the norms, and that case has no region.
- **That the refiner's error is its rounding to 8 bits.** For a row of norm 10^9, its bias is a difference of two numbers near
  10^19. A wrong upper bound then pruned true results: recall 0.946, against 0.998 with that error in the margin.
- **That a region can use the full calibration.** Its 2,048 queries took most of a merge; 256 give the same recall under L2.
- **That a region can use the full training sample.** The node index trains a region once for each shard's load and again for each
  rebuild of the group. With three distant groups in 200,000 rows, that took about 8 CPU s after each new codebook. Searches in that time seemed to
  cost 2.3 to 2.7 ms instead of 0.2. With 24 rows per list they took 0.24 to 0.26 ms in three runs, and the recall tests still pass. The repeated training remains.
