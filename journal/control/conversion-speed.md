# What a conversion waits for

**Problem.** The conversion of 250 million rows took 243 s, against a limit of 80: 35 s until the budget had risen, 175 s at 3 to 4 GiB/s, 20 s for one shard with a slow replica, and 12 s of deletions.
In the 175 s the 16 data machines were 63% idle, 33 tasks ran at a time, and the budget was lowered 12 times. Nothing recorded what a task waited for.

## Tasks

`compaction committed` now has [the time of each phase](../../docs/internals/worker.md#durations). The test cluster has the proportions of one sixteenth of that run: one data node with 3 cores, two shards on four query nodes with 5,
and 2 million rows in 16 tasks. The store has p50 15 ms and p99 120 ms, a relay adds 5 ms to the leader's responses, and the throttle is off. The host had a load of 27 to 67 on 32 cores, and every run counted its rows afterwards.
The runs alternated. The phases are the means of each build's first run, in ms.

| Build | Whole conversion, s | Worker | Download | Thread wait | Compute | Upload | Budget | Replicas | Commit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 10.8, 11.7 | 1,264 | 256 | 8 | 247 | 723 | 747 | 443 | 30 |
| Grants of 4 MiB | 7.5, 8.5 | 863 | 263 | 3 | 280 | 282 | 294 | 545 | 33 |
| Also extra slots | 4.7, 7.1 | 1,487 | 462 | 244 | 350 | 436 | 540 | 1,547 | 25 |
| Before, with S3's 90 MiB/s per connection | 14.4, 15.7, 13.3 | 1,660 | 429 | 4 | 321 | 861 | 763 | 934 | 15 |
| Grants of 4 MiB | 14.1, 18.9, 13.4 | 1,619 | 429 | 12 | 316 | 841 | 266 | 953 | 45 |
| Also extra slots | 9.9, 9.0, 9.5 | 2,777 | 754 | 411 | 598 | 979 | 671 | 3,899 | 27 |

The data node needs 9.5 CPU seconds, so the limit is 3.2 s.

- **An upload asked the leader for each MiB, one request after the other.** That was 60% of a task, although the budget was infinite. With a limited budget, the upload also had 1 MiB in the queue while a download had 16.
  Its grants now have the 4 MiB of a download's part. That gains nothing where the connection is the limit.
- **A task of one segment has no pipeline.** It downloads, computes and uploads in turn, and computes for a fifth of the time. A worker with 3 cores had 2 slots, and the 33 tasks are about the cluster's 32.
  Overlapping the phases within a task would need a streaming encoder, and a PUT needs its checksum first. So tasks overlap each other instead: conversions have 2 more slots per core, up to 8.
  More slots for every task would also multiply the disk and memory of whole-shard merges. The extra slots close while an urgent merge needs the threads. The budget and the headroom still admit each task.
- **Wrong guess:** that a task holds its slot while the replicas download. It does not.
- **The replicas are next.** A query node runs one GET of 4 MiB for every two cores, which gave about 70 MiB/s in the last row. The full size needs 47 MiB/s for a main phase of 128 s. That limit protects the searches, so it stays.

The order of the tasks, and the wait for a second replica, are in [BUG-2605](../bugs/bug-2605-slow-replica-holds-conversion.md).

**Bytes and CPU time are unchanged.** The outputs are a quarter larger than the inputs, because an index of version 2 has residual codes. The worker's profile is flat: 23% system calls, 24% index codes, 16% checksums, and 20% copying and clearing.
Sending the outputs from the worker to the replicas would halve the store's bytes, but then nobody would verify the bucket's copy. The last 12 s are the grace period of 10 s and two passes, which also stay.

## The budget

These figures are from the simulation in `internal/control/throttle`, not from a cluster. "Seconds" is the time for 684 GB with 16 workers on a store of 7,500 MiB/s that queues from 80%, as the mean and the worst of 40 seeds.
About every 12 s, searches take twice as long for 0.5 to 4 s. "Worst window" is the search p99 in ms with 3 workers on a store of 300 MiB/s without that noise, as the mean and the worst of 20 seeds. The tests allow 8.5.

| Design | Seconds | Worst window |
| --- | --- | --- |
| Before | 221, 321 | 7.0, 7.6 |
| Only A: start at 16 MiB/s per worker | 177, 240 | 7.2, 7.9 |
| Only B: 12% per step instead of 5%, up to 64 MiB/s per worker or a rate that was harmless | 180, 256 | 7.1, 7.6 |
| Only C: after a slowdown that began at a steady throughput, try that throughput again | 212, 306 | 7.0, 7.6 |
| A, B and C | 152, 199 | 6.9, 7.8 |
| The same, with 12% up to any rate | 143, 199 | 8.7, 12.8 |
| The same, with a recovery 4 times as fast after each first slowdown | 145, 182 | 7.5, 8.2, and up to 9.1 on a faster store |
| That recovery, and 20% up to any rate | 131, 160 | 10.4, 13.3 |
| **Chosen: A, B and C, and 5% after a first slowdown below B's limit** (4 workers in the last column) | **151, 190** | 7.1, 7.6 |

[slow-start-without-limit.patch](slow-start-without-limit.patch) removes B's limit. It suits a cluster whose conversion time matters more than one slow window.
The harm of an ascent is its growth during the delay of the feedback, so no shape of the curve avoids the trade-off. Only knowledge of the capacity does, and the number of workers is the only knowledge that a new leader has.
C gains more where the workers, and not the store, set the throughput: 220 s instead of 236, for work that takes 200 s without noise.

**The cost** falls on a store that is slow for its cluster. With 4 workers and 150 MiB/s, the first ascent has a worst window of 9.9 ms. With 3 workers and 40 MiB/s, the start rate itself overloads the store, at 19 ms.
After two decreases near one rate, the start rate stays below half of it.

**Tried and removed.**

- *One slow step ends the fast ascent.* It brought that 9.9 ms down to 8.0. But a young controller knows no noise yet: four of five simulated starts had a false decrease, and each cost 14 s. A run on real processes had one too. The rows with B above, except the last, include this rule.
- *The first steps get more weight in the noise.* The controller then learned its own harm as noise, and the worst window on a slow store rose to 9.6 ms.

**Are the 12 decreases noise?** Perhaps not. A recording of 4 minutes of mean search latencies on a busy shared host, between 0.5 and 5 ms, was replayed as the simulation's noise. It caused only 3 decreases per run (4 before).
A store at its capacity caused 11 (12 before), because that is the period of the controller's own cycle. With that recording, the run takes 134 s instead of 178.
If the full-size run still lowers the budget every 14 s near one rate, and `budget_wait_ms` is most of `worker_ms`, then the harm is real, and more slots cannot help.

## All changes together

Three alternated pairs on a separate 32-core machine, with only these changes between the builds:
`segue-dev bench --rows 1800000 --shards 4 --query-nodes 8 --search-rate 4000 --write-rate 10000 --warmup 2s --baseline 5s --tail 1s --recall-samples 4`, with segments of 32 MiB, a grace period of 1 s, and the store of 300 MiB/s.

| | Before | After |
| --- | --- | --- |
| Conversion, s | 44.5, 48.9, 43.2 | 32.3, 26.9, 26.8 |
| Search p99 in the conversion, ms | 6.5, 7.1, 6.7 | 6.2, 7.9, 6.6 |
| Worst window, ms | 7.7, 8.7, 7.4 | 8.1, 9.2, 7.2 |
| Write p99 of the whole run, ms | 268, 259, 254 | **290, 295, 304** |

No search failed or was wrong. The third run before the changes was invalid, with a recall of 0.925 in 4 samples.
The write p99 rose by 14%. Probably the run now spends most of its time near the store's capacity, where the earlier one was mostly still ascending; the controller's thresholds are the same. No longer run has checked that.
