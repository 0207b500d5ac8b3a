# Cold reads

## Problem

A generation 2 search reads about 11 float32 vectors per shard, and then its output values. If the files exceed the memory, each was a page fault. The faults ran in sequence, each kept a search worker,
and each page that they loaded could evict a page of an index.

## Design

The final rows' vectors, and then each output column, are read in one batch. `mincore` selects the values that the page cache lacks. The task gives up its slot of the scheduler while it waits, and counts
as suspended, so a slow disk holds at most four reads per slot, class and collection.

| Files / memory | A missing value |
| --- | --- |
| Up to 0.75 | A page fault. No system call is added. |
| Up to 2 | `MADV_WILLNEED` for the batch. The page cache holds a large part of the values, and a direct read would never fill it. |
| Above 2 | A direct read. The wide columns are dropped from the page cache once. A value that misses twice within about 8,000 direct reads enters the page cache, so frequent results need no disk. |

A direct read is verified against the block checksums of its file, in its own buffer. The later check of a result's values must then skip the mapped bytes, or it faults them in after all.

| Interface | Result |
| --- | --- |
| io_uring | Not built here. The default seccomp profiles of container runtimes forbid it, so it needs a second path. |
| The kernel's native asynchronous I/O | Chosen: one call submits a batch, and one waits for it. Any failed read is left to a page fault, which reports a disk's error as before. |
| A completion through an eventfd and Go's poller | Not built. It can wake once per value instead of once per batch. |

## The scenario's limit

`wide` first lowered `RLIMIT_DATA`, because a control group needs privileges. The node ended 8 s later with `cannot allocate memory`: that limit counts every page that the heap has ever mapped.
The scenario now writes a limit that only the node enforces, as soon as that node's shards are converted, and reports the resident size. **No run had a control group's limit**, so none shows the kernel's reclaim.

## Results

All runs shared a host of 32 cores with a load of 60 to 170, and its disk. `BenchmarkColdValues` reads and verifies 11 vectors of 768 dimensions, three times per method:

| Method | µs |
| --- | --- |
| Page faults | 2,633, 2,510, 2,562 |
| One batch through the page cache | 679, 420, 380 |
| One batch of direct reads | 394, 395, 380 |

`wide` ran with 600,000 rows in one shard on one query node, whose limit became 1,042 MiB. No search failed or was wrong. **No run met the latency targets, and the full scenario has not run.**
Cells have the stage without the limit, and then that with it.

| Run | p50, ms | p99, ms | CPU µs per search on the query node | Resident size / limit |
| --- | --- | --- | --- | --- |
| Generation 2, 200 searches/s | 2.2, 4.6 | 11.5, 40 | 1,571, 2,209 | 1.07 |
| With the upgrade, 200 searches/s; another cluster loaded onto the same disk | 3.6, 13.8 | 25, 244 | 961, 2,397 | 0.87 |
| Generation 2, 400 searches/s | 9.0, 12.7 | 76, 552 | 1,015, 1,532 | 1.13 |

In the first and the last run, the worst seconds were those right after the limit fell, when the node drops its pages and copies. In the second, the node logged that its indexes did not fit into the 40% of the heap that they may use.
The additional CPU time was not profiled. About 12 values per search were read directly, and the nodes had 2,400 to 4,000 major faults per run, whose cause is not known.

Through pymilvus, 120,000 1536-d rows with a nullable string, JSON and an array gave the same 200 answers with and without the limit, and after two restarts. In an earlier run with 200,000 rows, 1 of 400
answers differed under the limit, and 24 after each restart. That run checked the output values but not the distances; a rebuilt merged index is the probable cause.

## Major faults and the resident size

A profile of the major faults (`perf record -e major-faults`) explained them. These runs had one node with 1 million rows, on generation 2, and a limit of 1,729 MiB.

| Finding | Change |
| --- | --- |
| 97% of the faults were on keys, string offsets and number fields. The wide columns were dropped in whole chunks of 2 MiB, with the narrow columns beside them. Each fault blocked a search worker. | A drop has the exact bytes of its column, and then loads the file's narrow columns. So does the eviction of a resident index. |
| A resident narrow column of 120 KB holds a whole chunk, mostly of vectors. | Such a range ranks below the index files while the files exceed the memory. |
| 3.5 GiB were dropped within 2 s. | A drop pauses for three times its duration after each range. The eviction of 4 GiB of resident copies is not paced: its second had under 0.2 s of system time. |
| Frequent values added 5 MiB/s to the page cache without a bound, because no kernel enforced the limit. | Above the limit of the file, the node drops its ranges again in turn. That costs about a quarter more direct reads. |
| The heap kept about twice its 420 MiB of live bytes. | While the files exceed the memory, garbage may take 128 MiB, or a quarter of the live bytes. |

One run each at 400 searches/s, on a host with a load average near 100, so the latencies show only the host. The second run has the first four changes, without the preload after an eviction.

| | Before | After |
| --- | --- | --- |
| Major faults per second, in the first 4 s | 400 to 1,000 | 7 to 55 |
| Faults of searches and writes in the first 20 s | About 4,000 | 69 |
| CPU µs per search on the query node, without and with the limit | 1,778, 2,029 | 1,681, 2,090 |
| Resident size / limit | 1.13 | 1.06 |

**The added CPU time remains.** About 200 µs per search are system time for 11 to 14 direct reads, 16 µs each on this virtual disk. Each shard reads the vectors and the strings of its own 10 hits, of which the proxy keeps a third.
Only a second round of calls for the final hits would remove those reads; it was not built. The full scenario then needs about 75,000 reads per second from the host's disk, which gave 87,000 at a depth of 48.

One further run had the upgrade, two replicas, 600 searches/s and all five changes, under a load average of 100 to 200. It was valid, and its resident size was 1.01 times the limit; the drops now start at 95%.
A node lost its merged index or its ordered codes for some seconds after the limit fell, when an allocation of 1 MiB was refused. Its indexes took 400 of the 672 MiB that they may use, so no rebuild could hold both copies.
And the refusal of a flush's small index discarded the large one too. An index that is being rebuilt or extended now does not count, up to 15% of the limit.
`TestReadsAreCorrectAfterAnyRefusedAllocation` now fills the heap to 65% instead of 40%, so that the same allocations are still refused.

## The scenario at almost its full size

One run of 0.5.0 on the 32-core AMD host, with 2,652,000 rows because its disk has 78 GiB. The six caches and the bucket shared that virtual disk. **It is not valid: 23,830 searches and 815 writes failed.** It had no violation, and a recall of 0.993.

| Stage | Answers/s | p50, p99 (ms) | CPU µs per answer on query nodes |
| --- | --- | --- | --- |
| Baseline | 2,007 | 48, 539 | 11,643 |
| Conversion, 441 s | 2,002 | 34, 901 | 10,758 |
| Every node limited to about 1,700 MiB | 1,475 | 5,316, infinite | 8,348 |

It has two limits. Without a memory limit, the third of the queries that are unlike the rows fills the host: each takes about 30 ms. The small runs did not show that, because they had a fifth of the rows and of the rate.
Under the limit the nodes used only 12 cores, so they waited for the disk: by the counts above, 1,475 answers are about 55,000 direct reads per second. The disk's own counters were not recorded.
A second round of calls for the global hits would need 20 reads per search, which is 60,000 per second in a burst, and so would not fit on this disk either.
