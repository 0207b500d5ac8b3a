# The search loop

**Problem.** An unfiltered search of 10M 128-d rows in 6 shards took 750 µs on the query nodes (`BenchmarkScenario/headline`, Zen 4).
The scan kernel was 38% of that, queueing 16-row blocks 13%, reranking 20% and float32 distances 9%.

The host had a load of 40 to 140 on 32 cores throughout, so times are within about 20%. Counts are exact.

**Limit.** With huge pages, one core loaded a random cache line in about 5 ns when all its loads were prefetched. The search read 77,000
codes of 20 bytes, 400 8-bit rows and 60 float32 rows: 26,000 lines, or 130 µs. The kernel alone took 290 µs, or 12 ns per line.

| Change | Gain by itself |
| --- | --- |
| The kernel takes slices, tests the threshold and compresses the rows that pass | None: 750 to 723 µs. The time saved in Go reappeared as stalls in the kernel. |
| Constants in registers, and no stores for a block without a passing row | 4.4 to 4.1 ns per row from memory (`BenchmarkScanFromMemory`) |
| `PREFETCHT1` instead of `PREFETCHT0` | 4.1 to 2.6 ns per row, in each of 3 alternated runs |
| `returns_share`: 6 hits of 10, or 47 of 200 | 60 to 36 output rows per search, or 1,200 to 282. Recall is unchanged. Not timed apart. |
| The [stopping rule](stopping-rule.md) | 18% fewer codes |

Together, on two of the six shards, beside the previous loop: 211, 229 and 205 µs became 156, 182 and 157. For 200 hits, 882 became 613.

The guess that bookkeeping was the bottleneck was wrong. We believe that the first-level cache can wait for too few lines at once, but the
virtual machine has no performance counters to show it.

## What failed

| Idea | Result |
| --- | --- |
| `PREFETCHNTA` in the kernel | 4.0 ns per row |
| A prefetch distance of 4, 16 or 32 KiB | Within the noise of 8 KiB |
| `PREFETCHT1` for the reranked rows | No change |
| Deferring the rerank to the last round | 0.1% fewer bytes, because the first rounds find most results |
| Sending no levels with a filter | Saves the proxy 16 to 30 µs and 7 kB per call, but each node then ranks. Two nodes took 164 µs more at 0.1%, 212 at 1%, 43 at 10% and 33 at 50%. The levels stay. |

## What remains

Of 80 µs per shard, the kernel takes 31% (7.5 ns per line), reranking 28%, queueing slices about 10%, and float32 rows, planning and the stopping
rule 5% each. A reranked row costs about 300 ns, for three dependent loads: its origin, its delete bit and its 8-bit row.

Ranges of 0.03% to 3% were 5 to 35% slower than before on those two shards. The stopping rule and the filter masks both changed them, and we did not
measure them apart.

Spilled rows and a fixed list size were not built. Both need every row assigned again on each replica, at 3 to 6 µs per row, which is
5 to 10 s for a shard of 1.7M rows at every restart. They belong in a new stored format.
