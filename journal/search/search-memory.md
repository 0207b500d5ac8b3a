# A search is bound by memory latency, not bandwidth

**Problem.** One shard of `headline` reads about 0.3 MB for an unfiltered search, which is 13 µs at the 23 GB/s of one core. It took
over 100 µs. A C loop over 1 GiB on the same loaded virtual machine explains it:

| | Dependent load | Prefetch of 1 line | Of 8 lines | Sequential |
| --- | --- | --- | --- | --- |
| 4 KiB pages | 489 ns | 25 ns | 47 ns | 18 GB/s |
| Huge pages | 272 ns | 5 ns | 19 ns | 23 GB/s |

So 200 dependent misses cost as much as the whole search, and a shard has about 18 sources and 240 slices.

## What gained

Unfiltered CPU µs per search over 6 shards, generation 1, on a loaded host.

| Change | Before | After |
| --- | --- | --- |
| Huge pages for the mapped files, 2 alternated pairs | 694, 805 | 562, 570 |
| Huge pages for the whole heap, 2 pairs (the mix: 753, 753 to 697, 685) | 604, 643 | 591, 610 |
| Prefetch of delete bits and source headers; no ordinal load for a current view; 2 pairs | 665, 661 | 604, 643 |
| Rerank only the likely candidates before the scan ends | Not timed by itself | |
| An error bound of 1.5 deviations for one sixth of a collection | 157 rows reranked, recall 0.971 | 99 rows, 0.968 |

`MADV_COLLAPSE` on a file of tmpfs failed with `EINVAL` until the mapping was aligned to 2 MiB. Collapsing 5 GB there took about 13 s of
system time, so only replicas ask for it, and not for the vectors of version 2. On the heap it is limited to the pages of the scalar
indexes and delete bits, so that a small process does not grow.

## What did not

| Idea | Result |
| --- | --- |
| Prefetch distance of 3, 6, 12 or 24 KB | 436, 441, 448, 442 µs, interleaved |
| Rerank batches of 64, 128, 192 or 400 | 434, 435, 437, 446 µs |
| A second threshold at the shard's expected share of the results | 89 rows reranked at recall 0.967. The lower error bound does about the same in one line. |
| More lists | Not built. A shard's slices already cost more than its codes, and ranking and assignment would grow too. |

## Sorted runs against a merged layout

`BenchmarkScenario/compacted` has one run per shard, which is the most that a merged in-memory copy could gain. On generation 2 the mix
took 502 and 486 µs, against 611 and 636 with 4 runs and unflushed rows. We did not build the copy: it would be rewritten at each flush, or
hold only the small runs, and adds 24 bytes per row to the generation whose purpose is less memory. Merging runs sooner gives the same gain.
[merged-index.md](merged-index.md) reverses this decision.

## Generation 2 under a memory limit

With 3M rows, generation 1 used 1,940 MB of a cgroup and 159 to 164 µs per search. Generation 2 took 147 to 153 µs without a limit. Limited
to 800 MB, it took 14,233 µs in one run, and 4,582 and then 1,263 µs in the first two passes of another.

- The checksum pass over the vectors evicts index pages, which return through 8 MiB of readahead. That is the slow start.
- After it, a search still has about 11 major faults, because its results need exact distances. They cost about 100 µs of CPU each
  here, largely in TLB shootdowns and the virtual disk's interrupts.

`MADV_COLD` and `MADV_RANDOM` on the vectors were in effect in these runs. The speed at 40% is therefore **not** reached. It needs either
approximate scores, or a second round in which only the k global results are read, with direct I/O.

The first of the two is now addressed: a node whose files exceed three quarters of its memory evicts each version 2 segment after its
checksum. Evicting always was rejected, because every search reads the vectors of its results, and would then fault them in again after
each conversion. A test checks the residency of the pages; the start under a memory limit has not been timed again.
