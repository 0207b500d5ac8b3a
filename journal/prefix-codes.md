# Prefixes of wide codes

**Problem.** A 768-d code takes 100 bytes, and a scan is limited by the bytes that it reads.

**Choice.** From 512 dimensions on, the merged index keeps only the first 256 bits of each code: 36 bytes. The rotation is random, so
scaling their inner product by `D` / 256 is unbiased. With `s` = 256 / `D`, its variance is `s` (1 − 2`s`/π) in place of 1 − 2/π, in units of the
row's scale. That is about the error of a whole 128-d code, so the same bounds and the same stopping rule apply.

The bias of a prefix needs the centroid's inner product with the prefix's signs. The scan kernel computes it during the merge, with the
centroid as its query, so a merge reads no vector.

| 500,000 synthetic 768-d rows, 300 queries | Codes | kB read | Recall |
| --- | --- | --- | --- |
| Whole codes | 9,891 | 1,049 | 0.987 |
| Prefixes | 10,992 | 621 | 0.986 |

The host was too busy to resolve the time. About a third of the bytes are now reranked rows, whose number grows more slowly with the
collection than that of the codes.

**Not built.** A second stage on the whole codes would read 7 cache lines per row, because they are stored in groups of 4 rows, where an 8-bit
row takes 13. It would also keep the whole codes in memory. Prefixes of 128 bits, and real embeddings of 512 or more dimensions, were not measured.
