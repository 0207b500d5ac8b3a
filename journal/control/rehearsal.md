# A rehearsal is a short conversion

## Problem

`finalize --dry-run` said only that nothing blocks it. An operator had no evidence that the new formats hold their data, and no idea of the time, the traffic or the room.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where does the duration come from? | Real tasks in the real slots and budget, for a fixed time, and the rate of the second half. The worker downloads each output once per replica. | One timed task and a model: the rate depends on a throttle that follows the clients' latency, and on a bandwidth that nothing states. |
| Where do the outputs go? | Ordinary keys with the suffix `.rehearsal`, which the leader deletes. After a crash they are orphans of a failed task, which every release collects. | Memory only: the uploads would be missing from the rate. The suffix keeps the checker's rule that no `.parquet` file precedes the commit. |
| Do replicas load the outputs? | No. A worker loads both forms as replicas, and compares them. | Loading them on query nodes would measure their memory, but puts an untried format into the processes that serve. |
| When are rows compared? | After the timed part, in tasks of their own. | In the timed tasks, whose slots would then be busy for longer than in a conversion. |

Tasks continue to start until those that began in time have finished. Otherwise the last ones would have the bandwidth to themselves, and raise the rate.

## Measurements

Two query and two data nodes, two replicas, first byte p50 15 ms, on a saturated host. Each cell is forecast / real. The first two data sets had about 30 searches/s. The real conversion started 15 s after the rehearsal.

| Data set, bandwidth | Rehearsal | Sampled | Seconds | Stored MiB | Workers' memory, MiB | Query nodes' memory, MiB | Query node's disk, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2.4M real 128-d vectors, 150 MiB/s | 10 s | 40% | 59.6 / 58.3 | 1,599 / 1,599 | wrong | wrong | 2,172 / 1,811 |
| | 15 s | 50% | 53.0 / 58.1 | 1,599 / 1,599 | 1,217 / 1,011; 1,053 / 1,261 | 579 / 500; 579 / 493 | 1,918 / 1,941 |
| 250,000 x 768-d, 100 MiB/s | 10 s | 67% | 48.3 / 62.6 | 947 / 947 | wrong | wrong | 1,455 / 1,073 |
| | 15 s | 67% | 46.3 / 52.8 | 947 / 947 | 766 / 1,357; 855 / 1,180 | 179 / 178; 186 / 178 | 1,265 / 1,262 |
| 3 x 350,000 x 32-d with text, 60 MiB/s | 10 s | 83% | 50.2 / 54.4 | 641 / 641 | wrong | wrong | 1,162 / 884 |
| | 15 s | 100% | 53.2 / 54.9 | 641 / 641 | 881 / 1,050; 869 / 897 | 191 / 149; 188 / 138 | 902 / 977 |

- The 10 s runs took memory as the limit less the available bytes, which on a shared host was 84 GB of other processes. Nodes now report their own.
- They also counted every running task's inputs twice on a replica's disk. An output is there only for the last part of its task, so the later runs count half, a factor that was chosen from the first runs.
- Duration and bytes are within 25%. Memory misses that in 4 of 12 cases, by up to 44%: a worker's peak depends on when its heap is collected.
- The request count covers only the tasks. All nodes together made 870 to 1,040 more requests during each conversion; those were not attributed, and include the idle polls.

## A second attempt at the memory forecast

A worker's heap held up to 512 MiB of garbage, which a short rehearsal often missed. With [128 MiB](heap-headroom.md#large-heaps), the forecast and the real peak of the 768-d data went from 885 / 1,231 and 770 / 1,154 MiB
to 821 / 748 and 968 / 902. A query node's forecast added the demands of all running tasks, although it builds for one at a time: 273 / 200 and 367 / 203. It now adds the largest.

One run each with both changes, a rehearsal of 20 s soon after the restart, at a load average of up to 220. The real memory is the highest report in `status`. The real time ends with the last old segment, so it lacks the
forecast's wait for the garbage collection.

| Data set | Seconds | Stored MiB | Workers' memory, MiB | Query nodes' memory, MiB |
| --- | --- | --- | --- | --- |
| 250,000 x 768-d | 44 / 39 | 952 / 952 | 818 / 870; 875 / 627 | 148 / 173; 225 / 161 |
| 2M real 128-d vectors | 49 / 37 | 1,360 / 1,360 | 900 / 898; 1,224 / 924 | 363 / 477; 593 / 463 |
| 3 collections of 32-d products | 31 / 21 | 305 / 305 | 419 / 437; 424 / 436 | 448 / 338; 463 / 320 |

**The goal of 25% is still missed,** now in 6 of 12 cases. But those are all too high, by up to 45%, and the worst underestimate is 24% instead of 44%. Two equal workers had real peaks that differ by 39%, so
a forecast per node can hardly do better than a bound.

## The short rehearsal of `finalize`

Without a recent rehearsal, `finalize` ran one of 15 s, to keep the command quick. At 250 million rows it forecast 2 hours for a conversion of about 4 minutes. The budget starts at 32 MiB/s and grows by 5% per step of 0.5 s,
so it needs about 45 s to reach that cluster's rate, and the forecast extrapolated the ramp. A rehearsal of 20 s on 2 million rows showed the same: 155 s against 38, and less than half of the workers' peak memory, because
2 tasks ran at a time instead of 9. `finalize` now rehearses for the default 2 minutes. A small cluster still ends earlier, when all its rows are sampled.

`bench --rehearse` compares a forecast with the conversion that follows it.

## Forecasts of 2 minutes

One run each, under load. A cell is forecast / real, and memory is in MiB.

| Data set | Seconds | Stored MiB | Workers' memory | Query nodes' memory |
| --- | --- | --- | --- | --- |
| `headline` | 160 / 141 | 7,368 / 7,630 | 0 to 24% off | 1 to 10% too high |
| `cold` | 134 / 111 | 7,637 / 7,632 | **28 to 40% too low** | 6 to 16% too low |
| `cold` with 800,000 rows, on a busy host | 85 / 70 | 3,062 / 3,055 | Within 12% | 22 to **26% too low** |
| [250 million rows](../measurements/250-million-rows.md) | 261 / 297 | 169,935 / 172,287 | 0.91 to 1.20 times | **34 to 58% too low** |

The duration and the bytes are within 25% in all four. **The memory was not,** and it erred on the unsafe side.

## The memory forecast is a bound

**Wrong guess:** that the new formats need more heap. Heap profiles of a conversion of 3 million rows showed 172 MiB of replaced origin arrays and every retired segment's deletes: [a leak](../bugs/bug-3560-compactions-retain-old-segments.md).
Without it, that node peaked at 650 MiB instead of 750 to 810. Loading sampled outputs in a separate process would not have shown it, and was not built.

| Term of a query node | Source |
| --- | --- |
| The heap | Reported: the highest live size of the rehearsal, or the lowest size of all objects if no collection is recent |
| A rebuild of each collection's largest merged index, with the views that it holds | Reported, and limited to what the node's budget admits. So it never causes a refusal. |
| The largest load of each replica, as many as there are slots | The plan. Only one counts towards a refusal. |
| Garbage, free pages and the runtime | The rules of the heap's tuner and of Go |

A worker gets the admission's estimate for its largest tasks in all slots, up to its limit. Its measured peak was rejected: a rehearsal of 8 s showed a third to a half of the real one, and the budget of a later conversion is unknown.
No constant was fitted. A node before 0.8.0 reports no heap, so all its memory counts as live and as rebuilt; it still has the leak.

One run each, on a busy host, with 2 query nodes, 2 workers and 600 MiB/s. A cell is forecast / real in MiB, and the real peak is the highest report during the conversion. A star marks a run before the views of a rebuild were counted.

| Data set | Written rows/s | Query nodes | Workers |
| --- | --- | --- | --- |
| 3M x 128-d, 1 shard, rehearsal of 8 s: before the fix | 800 | **592 / 746; 609 / 810** | **520 / 1,059; 334 / 1,010** |
| The same, after it* | 800 | 1,226 / 653; 1,207 / 637 | 3,991 / 741; 3,991 / 795 |
| The same with a memory limit of 1,100 MiB: passed, and converted | 800 | 832 / 495; 832 / 490 | 1,100 / 520; 1,100 / 521 |
| The same rows, with the default rehearsal | 5,000 | 1,527 / 986; 1,506 / 986 | 4,074 / 1,216; 4,073 / 1,116 |
| `shop`, 2M x 96-d with five scalar fields, 4 shards* | 5,000 | 2,128 / 1,819; 2,104 / 1,857 | 3,960 / 760; 3,959 / 549 |
| The same | 5,000 | 2,421 / 1,677; 2,390 / 1,605 | 3,958 / 793; 3,958 / 872 |
| `wide`, 2M x 32-d with 500-byte strings, 2 shards | 2,500 | 1,215 / 737; 1,221 / 635 | 3,976 / 922; 3,976 / 901 |
| 450,000 x 768-d, 3 shards* | 1,000 | 696 / 538; 679 / 546 | 3,977 / 859; 3,975 / 744 |

In the first run of `shop`, a rebuild took one heap to 1,975 MiB just after the conversion. That small margin led to the term for its views.
The price of a bound is its distance: up to 1.9 times a query node's peak, and 7 times a worker's. The forecast omits new rows and new filters after the rehearsal. It was not run again with 250 million rows.
