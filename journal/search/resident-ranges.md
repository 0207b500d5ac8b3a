# Resident ranges

## Problem

Since [BUG-220](../bugs/bug-220-silent-cache-damage.md), a search checksums each block that it has read from a cache file: about 390 rows, and the keys and filtered values of its hits. Skipping
those checks in a live cluster saved 187 µs per search of `headline`, and the background pass took another 24 to 38 µs. The checks exist because a mapped file can change at any time.

## Options

| Option | Result |
| --- | --- |
| Copy whole files when they are opened | A prototype. It copied unread columns and idle collections, and a copy could not be given up, because every slice of the segment aliased it. |
| Copy columns, and swap the slices | Not built. Merged indexes, the key index and retained views alias the same bytes, so an eviction would be a reload. |
| `mlock` the file's pages | It stops no overwrite or truncation, and ran a node out of memory in an earlier test. |
| Trust a tmpfs file while its lease is held | It needs no copy. But a node that is paused beyond the lease break time would answer from changed bytes, and it helps only a tmpfs. |
| Replace parts of the mapping at the same address | Chosen. |

## Design

A copy is filled and verified in a separate anonymous mapping, made read-only, and moved over the file's mapping with `mremap`. An eviction maps the file there again. Both are atomic for
other threads, so no slice changes and no reader takes a lock. The copy is compared with the block checksums from the file's opening, so a range needs no pass over its whole file.

The unit of state is 2 MiB, a huge page. One move has up to 16 MiB: separately moved mappings never merge, and 2 MiB each would reach `vm.max_map_count` at 128 GiB.

An eviction must not reach a reader that has skipped its checks. Waiting for the readers would let a long exact search delay the release of memory. Instead, a read compares a process-wide
eviction count before and after it selects its rows. After a change it runs once more with every check, so it cannot starve. All other checks ask whether bytes are resident *after*
their use. That suffices, because a range that became resident in between was verified in between.

Only searches mark columns as used, and a new segment inherits the marks of its replica. A load used to request huge pages for index files and generation 1 vectors; a copy replaces that.
At first a load copied only those, and left keys and generation 2 vectors to the background. Each flush and each commit of a conversion then made every search record its reads for a second,
so a load now copies all marked columns.

## Memory

The heap comes first. Copies are evicted before an admitted allocation, after each garbage collection (which sets how far the heap grows next), and each second.

`RLIMIT_DATA` does not count read-only mappings, so a finished copy cannot make the runtime fail. The copies follow that limit anyway.

The existing measure of a control group's use was the process's own anonymous memory. That would have ended a node whose cache is a tmpfs in its group, or one of several nodes in a container.
The limit of the copies therefore reads each enclosing group's anonymous and shared memory, before each 16 MiB: a reading that is a second old would let 60 nodes overshoot together.

The first rule left 12% of the machine free. A conversion waits until its worker has a tenth of the machine and its own demand, and a waiting task allocates nothing, so on a small shared
machine the copies of query nodes could have stopped it for good. This was found by reading. Other processes now get room to double, up to 4 GiB.

## Results

All runs are from a busy, shared Xeon with AVX-512. `BenchmarkCase/shards=6` of `test/searchbench` has a million rows. These are CPU µs of all shards at effort 5, in three alternated runs
with `-resident=false` and `true`:

| Search | Generation | Verified reads | Resident |
| --- | --- | --- | --- |
| Default | 1 | 883, 760, 870 | 787, 681, 720 |
| Default | 2 | 908, 863, 887 | 743, 709, 796 |
| k = 100 | 1 | 1,874, 1,723, 1,839 | 1,410, 1,359, 1,313 |
| k = 100 | 2 | 1,937, 1,792, 1,867 | 1,406, 1,350, 1,468 |
| Filter of 1% | 1 | 1,166, 1,089, 1,141 | 1,066, 957, 997 |
| Filter of 1% | 2 | 1,138, 1,104, 1,175 | 1,015, 1,031, 1,091 |

`headline` ran with `--rows 3000000 --proxies 1 --connections 4 --search-rate 1000 --write-rate 3000 --query-cores 2 --seed 3080340053 --baseline 25s --until finalized`. Each pair of clusters
ran at about the same time, with the first rules for loads and free memory. No search failed or was wrong. These are CPU µs per search on query nodes:

| Stage | Verified reads | Resident | Mean change |
| --- | --- | --- | --- |
| Baseline | 1,984, 1,854, 2,052 | 1,667, 1,827, 1,840 | -185 |
| Restart | 2,697, 2,966, 3,120 | 2,771, 3,206, 3,389 | **+194** |
| First 10 s of the conversion | 2,289, 2,257, 2,369 | 2,072, 2,028, 2,300 | -172 |
| Worst window, ms (p99 of the host's echo) | 103 (12), 24 (5), 19 (5) | 308 (97), 40 (19), 10 (1) | Follows the echo |

**The restart costs more at this rate.** All twelve nodes copy their data within 8 s, and only 8,000 searches share that cost. `BenchmarkFile` copies about 2 GB/s, so a node with 1 GB has
recovered its 0.5 s after about 16,000 calls: 3.6 s at the full rate of `headline`, by computation. Until then it verifies its reads as before.

Opening a file computed its checksum twice, once by blocks and once whole. With only the blocks, `BenchmarkFile/reopen` went from 1,742, 1,816 and 1,769 MB/s to 2,036, 1,926 and 2,342.
Prefetching 4 KiB ahead and `MADV_POPULATE_READ` added nothing to that (2,062, 1,835, 2,207), and were removed.

## What remains in a conversion

One further run of the same cluster, with the final rules, went through the whole upgrade on 8 shared cores. No search failed or was wrong. Query nodes took 1,616 µs per search in the baseline,
2,565 in the restart, 2,108 in the conversion of 72 s, and 1,701 after it. Block checksums and the background pass together took about 2 µs in the baseline and in the conversion.

`perf` gives these increases from the baseline to the conversion, in µs per search at 1,000 searches/s. None of them has been reduced.

| Work | µs |
| --- | --- |
| The searches themselves, on other queries and on generation 2 | 153 |
| Downloads, of which 41 are writes to the tmpfs | 68 |
| Building merged indexes | 57 |
| Resident copies | 44 |
| Block checksums of new files | 25 |
| Key index | 20 |
| Huge pages for the segments' heap structures | 15 |
| Relocating the rows of merged indexes | 11 |
| Scalar indexes of segments | 8 |
| Other | 81 |
| **Total** | **482** |

After the conversion, one node's `RLIMIT_DATA` was lowered to 502 MiB under load. Within 4 s its anonymous memory fell from 451 to 198 MiB, and it kept answering. The script then raised the limit
of the wrong process, so only `TestResidentBytesFollowTheMemoryLimitAndTheHeap` shows that the copies return. No run had a control group's limit.

## The resulting rules

On Linux, a node copies the columns that searches read, and their index files, into memory of its own. It verifies each copy once. Damage to a cache file cannot reach a copy, so
reads of it compute no checksum. Queries, gets and counts use the copies too. They cause none, except that a page which tests over 16,000 rows causes those of the key and the filtered columns.

| Order | Data |
| --- | --- |
| 1 | Index files, and columns of up to 64 bytes per value, such as keys and numbers |
| 2 | Vectors without 8-bit rows: those of generation 1, and those without an index |
| 3 | Vectors of generation 2, and wider columns |

Copying starts about a second after a column's first search, and takes at most a quarter of a core. A load copies the searched columns of its new segments before they serve.
Data that was searched in the last minute comes before all other data, and a copy is dropped after 10 minutes without a search. If a node's files exceed three quarters of its memory, it copies
only the first row of the table.

The copies take only spare memory. The kernel can evict the cached pages of the copied files, except on a tmpfs, where the data is then in memory twice.
