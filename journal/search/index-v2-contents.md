# What index version 2 and record version 2 leave out

**Problem.** The prototype study proposed spilled assignment, adaptive probes and a narrower rerank for generation 2, and the list
number of each row in its log records. Each costs a format change, so each needs a gain.

| Option | Measured | Choice |
| --- | --- | --- |
| 8-bit rerank rows against float32 | Both exist, as versions 2 and 1. SIFT, 3 alternated rounds: 101 to 136 µs against 102 to 129, at recall 0.973. The `headline` mix: 729 to 780 µs against 661 to 731, because the results' float32 rows are one more round of misses per shard. | 8 bits, for memory and not for speed |
| 4-bit rerank rows | Built in 3cf8a09; see below. | 8 bits |
| Adaptive probes | SIFT: recall 0.973 with 56.5 lists on average; 40 fixed lists give 0.943. Without widening, queries unlike the rows had 0.89 ([index-probing.md](index-probing.md)). | Yes, in both generations, since it needs no format |
| Spilled assignment | Built in c054cc3; see below. | No |
| The list number in the record | Built in 61d1487; see below. | Each replica assigns |

The machine was busy during these three comparisons, so the counts are more reliable than the times.

## 4 bits against 8

`BenchmarkIndex/v2/k=10`, 3 rounds with both builds running at once. The nibbles are unpacked in Go, not by a kernel.

| Data | Bits | Index bytes per row | Rows refined | Float32 rows read | Recall | µs |
| --- | --- | --- | --- | --- | --- | --- |
| SIFT, 990,000 × 128-d | 8 | 156 | 192 | 10.5 | 0.973 | 177-193 |
| | 4 | 92 | 304 | 20.3 | 0.975 | 220-262 |
| Text embeddings, 118,000 × 768-d | 8 | 876 | 25 | 10.4 | 0.984 | 150-167 |
| | 4 | 492 | 31 | 13.0 | 0.985 | 111-160 |

At 128 dimensions, 4 bits are a quarter slower and double the float32 reads, which are disk reads under a memory limit
([search-memory.md](search-memory.md)). We had expected the same at 768 dimensions and were wrong: there they save 44% of the memory
for a quarter more of those reads. We keep one width, because 118,000 rows do not show how the reads grow in a dense collection.
A width that depends on the dimension is the next step if RAM limits a large deployment.

## Spilled assignment

Each row also goes to the best of its 16 nearest lists by SOAR's loss, and the search drops repeated rows with a hash set.
`BenchmarkSpill`, in one process and one index, with float32 reranks; 1,000 queries, 3 alternated rounds.

| Data | Spilled | Probes | Recall | Codes | Reranked | µs |
| --- | --- | --- | --- | --- | --- | --- |
| SIFT, 990,000 | No | 100 | 0.971 | 20,500 | 183 | 198-344 |
| | Yes | 40 | 0.973 | 16,400 | 217 | 197-240 |
| Synthetic, 4M | No | 80 | 0.960 | 31,900 | 319 | 294-571 |
| | Yes | 32 | 0.961 | 25,900 | 378 | 328-446 |
| Synthetic, 10M | No | 100 | 0.968 | 63,200 | 437 | too noisy |
| | Yes | 40 | 0.964 | 51,200 | 534 | too noisy |

At equal recall it scans 12% to 25% fewer codes and reranks about a fifth more rows, with no gain in time that the noise lets us see. It
doubles the codes in memory and needs a row map, whereas sketches and sparse scans rely on a row having one position. Its 60% fewer
probes would count for more with many shards, which was not measured.

## The list number in the record

The proxy assigned each row and appended the lists and the codebook's fingerprint to the record. Replicas and flushes used them if the
fingerprint matched. One run each: 1M rows, 2 shards × 2 replicas, 25,000 written rows/s. The unaffected roles took 1.23 times as long in
the second run, so its last row is divided by that.

| Cores | Proxies | Query nodes | Stream nodes | Sum |
| --- | --- | --- | --- | --- |
| Each replica assigns | 0.66 | 0.66 | 0.61 | 1.93 |
| In the record | 0.91 | 0.59 | 0.76 | 2.26 |
| In the record, scaled | 0.74 | 0.48 | 0.62 | 1.84 |

The gain is at most 0.1 cores, under 1% of `headline`, now that [assignment has two levels](two-level-ranking.md). It would exist only
after the upgrade, put assignment before each write's acknowledgment, and still need the other path for a retired codebook.
