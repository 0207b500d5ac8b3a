# A selective filter reads only the code blocks that it matches

[conjunctions.md](conjunctions.md) has since replaced the sketch test, the correlation test and the limit of 7%.

**Problem.** The `headline` scenario overloaded its host: query nodes used about 2.3 ms of CPU per search. An in-process copy
of its 6 shards (`BenchmarkScenario/headline`) showed that the 30% of searches with a filter took 69% of the time. A filter of
0.3% was scored exactly, 5,000 float32 rows per shard. One of 1% scanned every code of 5 times the lists, and each shard ranked
all centroids again. Even one of 80% took twice the unfiltered time, for two binary searches in each of about 18 segments.

**Choice.** A row's code block is read only if the row is a candidate of the filter and its list is probed.

- *Listing* takes the rows from the scalar index, and finds each one's list with a rank bitmap of list starts (2 bits per row).
- A *sketch* is one byte per row: its 256th of the index. One comparison tests 32 rows, for numbers and strings alike.
- The proxy sends every list's score as one byte (8 KB for 10M rows, about 3 µs). A node picks any number of lists by a byte
  threshold, and needs no centroid for the 1-bit bound.
- A wide range is located by its fences alone, through order-preserving 8-byte keys.

CPU µs per search over the 6 shards, generation 1. The host ran other work (load average 90 to 230), so only adjacent runs compare.

| Commit and change | None | 0.01% | 0.03% | 0.1% | 0.3% | 1% | 3% | 10% | 80% | Mix |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 740 | 678 | 1,669 | 4,442 | 13,144 | 7,294 | 3,641 | 2,333 | 1,509 | 1,663 |
| 9905b37: all of the above, with huge pages | 596 | 507 | 1,022 | 1,301 | 2,038 | 1,771 | 1,508 | 1,114 | 755 | 773 |
| The same, later | 661 | 538 | 930 | 1,248 | 1,969 | 1,767 | 1,571 | 1,320 | 1,007 | 838 |
| 7c126e3: index searches of all segments in turns, one prefetch queue | 643 | 382 | 540 | 668 | 1,580 | 1,362 | 1,507 | 1,202 | 881 | 753 |
| The same, later | 660 | 497 | 698 | 866 | 1,725 | 1,400 | 1,532 | 1,171 | 875 | 782 |
| 0f57e2c: an exact row priced at 88 ns, not 38; sketch as the row test; heap in huge pages | 631 | 448 | 563 | 758 | 1,043 | 1,278 | 1,275 | 1,122 | 814 | 715 |

The four parts of 9905b37 were built together and not timed apart.

## Correlated filters

A sparse scan does not see the rows that it skips, so it cannot count those nearer than the results. It counts the filter's rows
in the best lists instead. If they are under half of their share, it falls back to slices, or covers all lists if that is cheap.

## What did not work, or was not built

| Idea | Result |
| --- | --- |
| Sparse scans above 7% | Interleaved runs: 1,087 µs against 922 for a filter of 10%, and 962 against 742 for 20%. Most blocks hold a match. |
| Row-major codes, so that a row is 1.3 cache lines instead of 6 | Not built. A shard reads 130 to 720 blocks for such a filter, an estimated tenth of its time at 128 dimensions, and it changes the format. It would matter more at 768. |
| Fence keys from a string's first bytes | All keys of `label-000123` are equal, so the keys now omit the common prefix. That did not speed up a list of 20 strings (326 µs before, 371 after): its 40 searches per segment still run one after another. |
| `like "prefix%"` as its own condition | It had no sketch: 447 µs at 10%, against 154 for numbers. Compiled to an interval, it takes 222, against 195. |

## Result

Three alternated runs of the mix on generation 1, at load average 37 to 53: 1,454, 1,304 and 1,562 µs before (the code before a3283d4), and
661, 731 and 687 µs at 9427d69. The second includes the widening of [index-probing.md](index-probing.md), which scans 14% more codes.
