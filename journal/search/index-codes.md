# Codes, kernels and the content of index version 2

**Problem.** A search is limited by memory: bytes per scanned row, and a cache miss per reranked row.
Generation 2 must need 40% of generation 1's 536 bytes per row at 128 dimensions, at the same speed.

## Choices

- **One estimate space.** `−2<q, x> = |q − x|² − |q|² − |x|²`, so the inner product and cosine are L2 with a
  per-row constant, and one kernel serves all metrics. An inner-product query is scaled to the rows' norm,
  which keeps the order and makes `|q − centroid|`, and so the error, small.
- **Centroids are exactly their int8 form.** Otherwise their rounding error would enter every estimate.
- **One block layout for all levels.** AVX-512 reads it with `VPERMB`. AVX2 has no such instruction and
  transposes each word with 6 shuffles: 62 ns per 64 rows against 31 ns. Table entries have 7 bits, so that
  two add in a byte; their rounding variance is part of the error bound.
- **Version 2 is the same codes plus 8-bit residuals**: 160 bytes per row. A refined row gives an upper
  bound for the threshold and a lower bound for the final pass, so the recall equals version 1's (0.959 for
  both in one run), and float32 rows read per search fall from 190 to 10.5. Selective filters also scan the
  8-bit rows; scanning float32 would page all of it back in.
- **Conversion encodes again** from the stored lists instead of copying codes. Version 2 needs each rotated
  residual anyway, and the codes are a by-product of it.

## Error bound and batch size

1M real SIFT rows, k = 10, 47.7 lists. Candidates are sorted and reranked in batches.

| Standard deviations | Batch | Rows reranked | Recall |
| --- | --- | --- | --- |
| 1.5 | 256 | 163 | 0.9586 |
| 1.7 | 256 | 198 | 0.9620 |
| 1.9 | 256 | 240 | 0.9644 |
| 1.9 | 96 | 263 | 0.9652 |
| 2.2 | 256 | 317 | 0.9662 |

We first used 1.9 and 192 ([search-memory.md](search-memory.md) changed the bound). Below 1.9, the lost recall would have to be bought back with lists.

## Huge pages

Requesting huge pages for the index and the vectors (`MADV_COLLAPSE`; its success was not checked) took
version 2 from 89-101 µs to 85-92 µs, and version 1 from 91-102 µs to 86-108 µs, in 3 alternated runs on 1M
rows. The ranges overlap, so it was not enabled then; [search-memory.md](search-memory.md) found that it fails on
unaligned mappings, and enables it. In a profile on a loaded machine, stalled prefetches take 31%
of a version 2 search, and 47% of a version 1 search of one sixth of 10M rows.

## Not built

NEON kernels. [index-v2-contents.md](index-v2-contents.md) has the options that were built and rejected.
