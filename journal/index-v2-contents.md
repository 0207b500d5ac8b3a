# What index version 2 and record version 2 leave out

**Problem.** The prototype study proposed spilled assignment, adaptive probes and a narrower rerank for generation 2, and the list
number of each row in its log records. Each costs a format change, so each needs a gain.

| Option | Measured | Choice |
| --- | --- | --- |
| 8-bit rerank rows against float32 | Both exist, as versions 2 and 1. SIFT, 3 alternated rounds: 101 to 136 µs against 102 to 129, at recall 0.973. The `headline` mix: 729 to 780 µs against 661 to 731, because the results' float32 rows are one more round of misses per shard. | 8 bits, for memory and not for speed |
| A narrower rerank | Not built. The bound of 4 bits is 16 times wider, so more float32 rows would be read, and those reads are what fails under a memory limit ([search-memory.md](search-memory.md)). | No |
| Adaptive probes | SIFT: recall 0.973 with 56.5 lists on average; 40 fixed lists give 0.943. Without widening, queries unlike the rows had 0.89 ([index-probing.md](index-probing.md)). | Yes, in both generations, since it needs no format |
| Spilled assignment | Not built. The study gained 15% at 9.7M rows in one slice and nothing at 1M. Here a row's position is its row number, which sketches and sparse scans rely on; spilled copies would need a row map and deduplication. | No |
| The list number in the record | Not built. A replica applies an upsert in 9.1 µs at 2,500 lists, of which assignment is 1.8 µs in large batches. Scaled to the 7,900 lists of `headline`, 16,000 rows/s on 2 replicas spend about 0.2 cores on it. The proxy would take over half of that, and a record would depend on a codebook that can be retired. | Each replica assigns |

The estimates for the options that were not built are not measurements of them.
