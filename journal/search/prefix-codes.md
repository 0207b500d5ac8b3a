# Prefixes of wide codes

**Problem.** A 768-d code takes 100 bytes, and a scan is limited by the bytes that it reads.

**Tried** in commit 269696e, and reverted. From 512 dimensions on, the merged index keeps only the first 256 bits of each code: 36 bytes. The rotation is random, so
scaling their inner product by `D` / 256 is unbiased. With `s` = 256 / `D`, its variance is `s` (1 − 2`s`/π) in place of 1 − 2/π, in units of the
row's scale. That is about the error of a whole 128-d code.

The bias of a prefix needs the centroid's inner product with the prefix's signs. The scan kernel computes it during the merge, with the
centroid as its query, so a merge reads no vector.

| 750,000 synthetic 768-d rows in 3 shards | kB read, whole codes | µs | kB read, prefixes | µs |
| --- | --- | --- | --- | --- |
| Ordinary queries | 1,348 | 370 | 792 | 377 |
| Other clusters | 13,590 | 2,870 | 25,198 | 8,045 |
| Gaussian queries | 6,389 | 1,047 | 13,706 | 4,161 |

Each is one run on a busy host, and the whole codes have the loop before the [stopping rule](stopping-rule.md). Recall was at least 0.98 with prefixes.

**Why it lost.** The results of a query unlike the rows are closer to each other than the error of a prefix. Half of the bytes were then reranked rows,
and the stopping rule, which reads the noisier bounds, scanned 3 to 4 times the codes. We had first measured only ordinary queries.

**Next.** Keep both lengths, and use prefixes only for a low difficulty. Or score the survivors' whole codes before the stopping rule reads them.
That second stage reads 7 cache lines per row, unless the whole codes are copied row by row.
