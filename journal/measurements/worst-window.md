# What makes the worst window

## Problem

The first upgrades under load were run at reduced size on commit `5f26e4d`, on an otherwise idle 32-core machine. With 3M rows and 4,000
searches/s, the baseline p99 was 10 ms and the worst window 57 ms. The per-second p99 had two kinds of peak: 58 and 139 ms in the restart,
and 20 to 42 ms about every 20 s, when all shards flushed together.

## Changes

Each addresses a peak in those timelines or in a later one. None was timed by itself: a full run takes 6 minutes of a whole machine.

| Change | Reason |
| --- | --- |
| A serving replica loads on a quarter of the processors, a starting one on half | While all processors are busy, Go polls the network only every 10 ms. Both replicas of a shard load at the same moment, so a hedge does not help. |
| Deferrable flushes are spread over 12 s | Hash shards fill at the same rate, and reached the threshold together. |
| A proxy loads its codebooks before it listens | Until then, every query node ranked the centroids for that proxy's searches. |
| A quarter of the proxies restart at a time | Clients keep their connections. After two waves of a half, two of four proxies carried all traffic for the rest of the run. |
| The local cluster restarts 4 nodes at a time on 32 cores | The nodes share the host, so a whole wave took the cores of those that still served. |

With these, the restart at full size adds no peak beyond that of the burst that falls in it.

## What remains

The load has one second in ten at 1.5 times the rate. That second holds 15% of the searches, so it decides the p99 of every window. The
servers and the generator use about 20 of 32 cores at the mean rate, so a burst nearly fills the host, and any other work tips it over.
The same servers gave a worst window of 18.6 ms on an idle host, and 668 ms while other jobs used a few cores. On a second machine of the
same size, commit `0f57e2c` needed 18 cores for its query nodes and did not hold the load at all.

So the next gain is CPU per search, not the upgrade's mechanics. The profile is flat: on a query node, 46% is probing lists (half of it
waiting for memory), 6% applying the log, and most of the rest is per-request work and wakeups.

## What failed

| Attempt | Result |
| --- | --- |
| A faster throttle (12% per step, not 7%; 1.6 ms of margin, not 1) with single-threaded loads, on `cold` with 800,000 rows | Conversion took 62 s instead of 71. The worst window was 2.3 ms above the baseline instead of 1.5, which is not flat. One run each. |
| Three changes together, on `headline` with the same seed: hedges limited to 4% instead of 10%; a batch delay that grows to 6 ms with the backlog; and all processes in one session, so that the kernel's autogroups no longer cancel the workers' lowered priority | The worst window rose from 18.6 to 83 ms, and conversion from 172 to 212 s. Quiet seconds improved by about 1 ms. One run each, so the culprit is not known. The guess is the session: autogroups also give each server a fair share against the generator. Reverted. |

With autogroups on, which is the default on many distributions, `nice` orders only the threads of one session. The workers' priority
therefore protects a log owner in the same process, but not the other processes of a local cluster.

## After the second round of speed work

The [merged index](../search/merged-index.md), two-level ranking and larger [batches](../search/read-batching.md) took `headline` from about 2,600 to 1,650 CPU µs per search on
the slower machine, and its worst window from seconds to 21 to 47 ms. The goal was half the CPU. The proxies did not get cheaper
([public-transport.md](../protocol/public-transport.md)), and the burst second still fills that machine.

What is left, in the order of the expected gain:

- Six shards cost twice as much as one shard of the same 10 million rows (535 against 246 µs), because each plans, prunes and reranks by itself. A
  bound that the shards share would remove most of the reranks.
- In `pangolin`, query nodes take 8 to 23% more CPU on generation 2 than on generation 1. Each shard reads the float32 vectors of all its k results,
  from small pages. That guess was not tested.
- The proxy that restarts last gets no client for up to a minute, so the others carry a third more at the start of the conversion.

## Two mistakes in the local cluster

**Query nodes had 3 processors.** One that serves a shard alone during a burst needs 2.7 cores, so it queued while the host had idle cores. With 5,
the p99 of the restart stage was 51 and 114 ms, against 198 and 156 ms in alternated runs on a busy host. The Zen 3 host did not confirm that. In three
alternated runs there, the worst window was 113, 85 and 81 ms with 5 processors, and 138, 35 and 61 ms with 3. The ranges overlap; 5 stayed.

**The traffic began too early.** `bench` waited for the last indexing task, but the replicas then needed up to 14 s to load those files, on 12 cores
in all. In each of four runs, the query nodes used twice their usual CPU time until their memory fell from 25 to 16 GB, and two runs had failed searches
before the upgrade began. We had blamed the [merged index](../search/merged-index.md#the-first-seconds-under-load) for that, and that change did not remove it. `bench` now waits
until the query nodes are idle. The cost itself remains: a new codebook makes all replicas load all their files at about the same time.

## The host decides most of it

Timelines of the Zen 5 host had a peak of 45 to 120 ms every 25 to 27 s, also without an upgrade, and the worst window was wherever one met a burst. Our guesses
were a flush, a garbage collection on both replicas, and the address space lock of `MADV_COLLAPSE`. Execution traces of four query nodes showed none of them. In a
profile, the scan kernel had 2.5 times its usual samples for 0.3 s, on all nodes at once. A C program that read random 4 KiB blocks on the otherwise **idle** machine
had the same period: 33 GB/s on four threads fell to between 9 and 13 GB/s every 24 s. The cause is outside the virtual machine.

Ten minutes later the peaks were gone, and the same binaries needed 5 cores for the query nodes instead of 8:

| `headline`, within 30 minutes | CPU µs per search | p50, ms | p99 before the upgrade, ms | Worst window, ms |
| --- | --- | --- | --- | --- |
| With the peaks (8939194; a linter also ran) | 1,767 | 5.7 | 24.2 | 80.2 |
| Without (no change to the search path) | 1,128 | 1.7 | 4.2 | 6.7 |

So single runs in this file say little about the changes that they compare. The suspected regression between adc5e12 and 8939194 was not confirmed: alternated
on the Zen 3 host, their worst windows were 45, 39 and 54 ms, and 144, 27 and 28 ms. The later commit does use about 8% more CPU time during the conversion, and
has a higher recall target.

Four scheduler settings were applied in turn to a running cluster, for 10 s each and six times over, while the host was busy. None was kept.

| Setting | Median p50 of the burst second, ms | Median p99, ms |
| --- | --- | --- |
| None | 10.6 | 30 |
| A time slice of 0.2 ms (`sched_setattr`) for the proxies | 11.1 | 31 |
| Also for the generator and the balancer | 13.4 | 36 |
| And 1 ms for the query nodes | 12.3 | 31 |
| Query nodes on 18 cores of their own | 9.0 | 28 |

## Thirty minutes

`headline` with `--tail 1650s` at commit 68661bd had no failed search among 16 million. Its recall of 0.965 is approximate, because the exact search lacked the
intermediate versions of the 8,192 busiest keys.

| Median (maximum), from minute | 3 | 7.5 | 12 | 16.5 | 21 | 25.5 |
| --- | --- | --- | --- | --- | --- | --- |
| p99 of a 10 s window, ms | 21 (38) | 27 (39) | 27 (49) | 26 (106) | 22 (41) | 13 (20) |
| Resident bytes per row and replica | 1,227 (1,452) | 1,188 (1,429) | 1,265 (1,449) | 1,237 (1,423) | 1,231 (1,423) | 1,247 (1,413) |
| Segments | 166 (195) | 137 (173) | 155 (169) | 146 (164) | 147 (166) | 154 (166) |
| Log chunks | 2,598 (4,423) | 2,464 (3,711) | 2,440 (3,779) | 2,505 (3,649) | 2,504 (3,793) | 2,641 (3,670) |
| Unreferenced MiB | 0 (1,597) | 0 (1,771) | 0 (1,802) | 0 (1,788) | 0 (1,770) | 0 (1,770) |
