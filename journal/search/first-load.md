# A first load on all cores

**Problem.** In [the upgrade of 250 million rows](../measurements/where-the-time-goes.md), a restarted query node took 11 s at the median for 8.3 million 128-d rows whose files were in its cache. It used 15 CPU seconds, on 1.4 of its 5 cores.
That is also the time with one replica, and most of the outage after a crash of all servers. [An earlier step](restart-load.md) had made some builds parallel.

**Result.** 2.9 s from exec to serving instead of 9.2 s, and 2.1 s if no replica serves.

## Method

[first-load-measure.py](first-load-measure.py) restarts one node with `GOMAXPROCS=5` beside its peer, with each binary in turn. The store has S3's latency, and 80 MiB/s per connection.
These runs had 8.3 million rows of generation 1 on a separate 32-core AMD EPYC. Each row lists all three runs, which became slower from the first round to the last.

**They had no writes and no filtered searches of that shard**, because the generator's first count timed out, and the script went on. So the loads built three scalar indexes by guess, resident copies and 4-bit rows, but no ordered codes, and had no tombstones or log to replay.
Those were 5 to 20% of the profiles with 4 million rows on the shared machine. The script now retries that start.

| Binary | Exec to serving, s | CPU, s |
| --- | --- | --- |
| 0.7.0 | 8.68, 9.24, 10.22 | 13.7, 15.3, 16.9 |
| **Now** | **2.83, 2.87, 3.24** | 9.1, 9.9, 11.3 |
| Now, but with 2 goroutines | 5.50, 6.37, 6.38 | 10.1, 12.1, 11.7 |
| Now, but with the earlier sorts of a field and of a list | 4.10, 5.03, 4.50 | 11.4, 14.2, 13.4 |
| Now, but with one resident copy at a time | 3.93, 4.47, 4.53 | 9.2, 11.6, 11.2 |
| Now, but with the earlier Hadamard kernel, and scalar loops around it | 2.87, 3.24, 3.48 | 10.1, 11.8, 12.9 |
| Now, but with chained block checksums, which were restored | 2.78, 3.32, 3.17 | 9.2, 12.1, 10.9 |
| Now, and with `MADV_HUGEPAGE` on the heap | 2.64, 3.22, 3.18 | 9.4, 11.2, 11.2 |
| No replica serves: 0.7.0 | 8.77, 9.36, 9.25 | 14.0, 15.4, 15.2 |
| **No replica serves: now** | **2.12, 1.93, 2.05** | 5.4, 5.7, 5.3 |

The anonymous memory at the first read was 5.6 GiB, against 5.7. Its peak during a load was not sampled.

| Timeline, s from exec | |
| --- | --- |
| The old process has exited, 0.2 to 0.4 s after SIGTERM (4 million rows, shared machine) | 0 |
| The node has checked the store, joined, and got its assignment | 0.4 |
| Opened: 4.6 GiB verified, the segments' scalar indexes, the key index | 1.5 |
| Indexed. With writes, the replay had ended 0.1 to 0.3 s after the opening (shared machine). | 2.0 |
| Complete | 2.9 |

**The limit.** A load reads its 4.9 GB once to verify them. It zeroes, reads and writes 4.4 GB for the resident copies, reads the vectors again for the 4-bit rows, and zeroes and writes 1.1 GB of heap. That is about 25 GB, or 0.5 s at an assumed 10 GB/s for each of 5 cores,
after the 0.4 s of the join. With the measured CPU time, 5 busy cores would serve after 2.4 s. The rest is the lock of the address space, under which the kernel fills the heap's huge pages one by one, and the serial merge of the tombstones.

## Decisions

| Change | Why |
| --- | --- |
| One `preempt.Pool` for each node, which nested `RunRanges` share. It has all cores until a replica serves, and then half. | A limit for each phase multiplies when phases nest, and a limit for each replica when a node has many. A goroutine that waits for its helpers lends its slot. |
| The pauses on a saturated host ignore a host on which the load has most of the runnable threads. | Five threads on five processors would pause each other for half of the time. Subtracting them instead would weaken the pauses of nodes that share a host. |
| [Stages](../../docs/internals/replicas.md#readiness), in the order of benefit | The work is the same whether or not a replica is urgent. Only the moment of serving differs, so urgency can arrive at any time, and nothing is cancelled. |
| A node reports that it is saturated by its last 200 ms. | **Failed first:** the leader compared `read_cores` with the core count. That average of 5 s crossed 80% only after the load had ended. |
| The log is followed from the first view. | The replay needs the key index, and then overlaps the builds. Buffering records from the start would need a memory limit of its own, to gain only the fetch. |
| Integers are partitioned by their top bits in parallel, and each partition is sorted within the cache. | The earlier sort had one goroutine for each field, and 10 bytes of scratch memory for each row. |
| Resident copies run concurrently, in extents of up to 128 MiB, and fault their pages. | **Failed first:** with 16 MiB and `MADV_POPULATE_WRITE`, five goroutines kept 1 to 2 cores busy. Each extent took the address space's lock over a dozen times. Under `RLIMIT_DATA` the copies stay serial. |
| A first load no longer collapses each segment's small arrays. | That was 3% of its CPU time, in calls that stop the other threads. The periodic pass covers them within 10 s. |
| Tombstones have a Bloom filter, and are merged and matched in batches. | After 20 minutes of writes they were 15% of the profile. This change was not measured by itself. |

## Not chosen

- **`MADV_HUGEPAGE` on the heap** lets the goroutines fault huge pages in parallel. It gained nothing above, and the flag cannot be cleared, so a later allocation of a search could wait for the kernel's compaction. It is [a patch](first-load-huge-pages.patch).
- **Independent checksums of the 256-byte blocks**, combined by a table, were meant to overlap in the processor. That guess was wrong: the runs above show no gain, and `BenchmarkBlockChecksums` gave 4.1 to 4.8 GB/s against 4.9 to 5.9 on the shared machine.
  The other rows of the table had [that change](first-load-block-checksums.patch).
- **Always serving once indexed** would gain 0.9 s, but the rest would then run beside reads on half of the cores, and the peer's permit waits for it anyway.
- **Storing the derived structures in the cache** was not built. Each flush would outdate them, and the first restart of an upgrade would find none.

## Costs

An incomplete replica's reads took 276 to 387 µs, against 231 to 308 µs once it was complete (2.5 million rows, generation 2, 2,500 searches/s). That is one pair of runs on the shared machine; in another, noise raised both to 500 to 1,200 µs.
Four crashes of both replicas in that run had no failed or wrong search. One replica under 9,000 searches/s was not tried here.

A node that served a small collection at 3,000 searches/s loaded the large shard in 5.8 to 6.0 s, against 9.8 to 10.7 s. The small collection's worst p99 of 2 s was 7.2, 9.1 and 7.8 ms, against 9.0, 6.3 and 7.5 ms; it was about 6 ms before each restart.
That machine had idle cores beyond the node's five.

## Downloads

A node with 5 cores downloaded 2 parts of 4 MiB at a time, which mostly waited for the store: a lost replica took 136 s. First loads now have a limit of their own, of 2 parts for each goroutine of the pool. So they also no longer queue ahead of a flush's files.

| Empty cache | Before | Now |
| --- | --- | --- |
| An idle node, 1.7 GiB, shared machine, one run each | 17.9 s until opened | 4.0 s |
| A serving node, 4.6 GiB, one run | Not run; at most 107 MiB/s by arithmetic | 22.4 s until opened, or 210 MiB/s. The other collection's p99 stayed between 5.6 and 6.9 ms. |

The buffers take at most 1/64 of the memory limit, and 128 MiB. Under `RLIMIT_DATA` the earlier limit applies. The rate on separate machines, whose network costs more CPU time, is not measured here.

## On a shared host

With loads on all cores, the worst window of `headline`, whose 12 query nodes share one machine, was 21, 60 and 59 ms against 0.6.0's 24, 39 and 35 (b312b96b, alternated). The two bad runs also had the slowest echo.
The pauses on a saturated host last at most half of the time, and in the other half six loads ran five threads each instead of two. So a load now has half of the cores for 2 s after such a pause.

Four alternated pairs on another, quieter machine, with `--baseline 10s --until finalized --tail 4s`:

| | All cores (1255f168) | Half after a pause |
| --- | --- | --- |
| Worst window, ms | 20.9, 22.4, 17.0, 22.5 | 18.1, 15.5, 18.3, 22.6 |
| p99 of the restart's burst second, ms | 30, 32, 24, 32 | 28, 22, 26, 29 |
| Restart, s | 9.1, 8.8, 8.2, 10.0 | 8.8, 8.8, 9.5, 10.1 |

The gain is within the noise, and the windows of 60 ms did not recur, so their cause is not shown. The rule stays because it costs no measurable time, and restores 0.7.0's bound on such a host.
