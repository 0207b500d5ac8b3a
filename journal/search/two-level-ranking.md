# Two-level ranking and training

**Problem.** Flat ranking read 1.1 MB of centroids per search at 10M rows, and was 17% of a live proxy. Assignment and training were
proportional to the list count too, which held 2 billion 768-d rows at 14,563 lists.

**Choice.** Groups with int8 centers, and lists as 4-bit offsets from them. Rounding moves a centroid by a tenth of its offset. Assignment and
ranking both use the rounded centroids, so they agree, and no refinement pass is needed. The codes' residuals still use the int8 centroids.
1-bit centroid codes with a refinement were not built: their error is about the spread of the scores to be ranked.

10M synthetic 128-d rows, 3 alternated runs of `BenchmarkCodebook` on 3 cores of a busy machine:

| | Flat | Two-level |
| --- | --- | --- |
| Lists | 7,905 | 15,811 |
| Training | 16-20 s | 9 s |
| Ranking | 29-36 µs | 16-21 µs |
| Ranking with levels | 32-34 µs, 8.4 kB | 29-42 µs, 7.0 kB |
| Assigning a row | 5.3-7.4 µs | 2.6-3.7 µs |

Ranking with levels gained nothing, because it scores about 40% of the lists.

## Each change

The figures are the codes in the lists that hold 96% of the 10 nearest rows, for 2,000 queries. Training noise is about 3%.

| Change | Data | Before | After |
| --- | --- | --- | --- |
| Two levels, at the same list count | Synthetic, 10M | 53,300 | 54,300 |
| 2.5 → 5 √n lists | Synthetic, 10M | 54,300 in 43 lists | 42,900 in 67 |
| | SIFT, 1M | 17,600 in 42 lists | 13,000 in 63 |
| 5 → 8 √n lists, 32 sample rows per list | Synthetic, 10M | 45,700 in 70 lists | 40,900 in 100 |
| 64 → 32 sample rows per list | Synthetic, 10M | 42,900 | 45,700 |
| 6 → 10 iterations | Synthetic, 1M | 15,300 | 14,800 |
| 2 → 4 √L groups | Synthetic, 1M | 15,300; group factor 2.3 | 14,800; 1.3 |
| A penalty on large lists in k-means | Synthetic, 1M | 15,500 | 15,400; dropped |

8 √n gains 10% of the codes, but each shard pays for 43% more probes, and the levels grow by half.

## Wrong guesses

- **That few large groups would do.** 100 groups over 300 clusters mix clusters, and a query had to score 30% of the lists. Twice as many
  groups nearly halve that. Small groups need arbitrary sizes, so a group is padded to 16 rows.
- **That leaving a row out of its own centroid improves k-means.** It gained up to 3% on synthetic rows and nothing on SIFT, and a test with
  2,016-d Gaussian rows then missed a stored row. It is used only for the last assignment, where it keeps the calibration from being optimistic.
- **That the calibration could measure contrast over all lists.** A search sees only its best groups. Both now use the best 20.
- **That the curve is a power law below the sample's depth.** It flattens. With the old extrapolation, 10M rows had coverage from 0.956 to
  0.973, depending on the sample's size. It now continues with half of the first segment's exponent.
- **That the hardware prefetcher would follow the groups.** Out of the cache, a ranking took 94-116 µs without prefetching, and 46-100 µs
  when the whole next group was requested.
