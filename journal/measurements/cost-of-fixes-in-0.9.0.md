# What 0.8.0 and 0.9.0 cost the main job

**Question.** `headline` may take at most 10% more CPU time than 0.6.0. [Two noisy pairs](cost-of-fixes-in-0.8.0.md) had 11% and 13% more in the conversion, twice the worst window, and a higher write p99. Does that hold for the release, and why?

**Result.** The release took 3 to 14% more, and 8% on average. With [fewer packed probes](#packed-probes-alone), three undisturbed pairs took 3 to 5% more, and had 0.6.0's worst window. The higher write p99 holds, and was not fixed.
[The release 0.9.0](#the-release-090) took from 2% less to 7% more, and had a worse window in each pair. None of the 30 runs had a failed search, a failed write or a violation.

All pairs alternated on a separate 32-core machine without AVX-512, with `--warmup 5s --baseline 20s --until finalized --tail 30s --recall-samples 600`. So they cover only the conversion's first 30 s.
All but the first pair and those of 0.9.0 were profiled. CPU times are the servers' µs per search, and the whole run is the mean of the stages, weighted by their duration.

## The release

| Seeds 940101 to 940104 | 0.6.0 (aa75b5b0) | 0.8.0 (b09d740b) |
| --- | --- | --- |
| CPU time before the upgrade | 1,469, 1,275, 1,276, 1,295 | 1,451, 1,508, 1,346, 1,313 |
| In the restart | 1,627, 1,669, 1,678, 1,540 | 1,729, 1,978, 1,845, 1,688 |
| In the conversion | 1,423, 1,558, 1,513, 1,352 | 1,484, 1,727, 1,613, 1,531 |
| Of that, query nodes | 964, 1,091, 1,051, 906 | 1,011, 1,237, 1,119, 1,035 |
| Proxies | 305, 318, 321, 296 | 301, 326, 323, 327 |
| Data nodes | 40, 33, 21, 40 | 62, 50, 58, 54 |
| **The whole run** | 1,473, 1,483, 1,465, 1,367 | +3%, **+14%**, +6%, +8% |
| Search p99 of the worst 10 s, ms | 15, 30, 20, 18 | 22, 73, 26, 26 |
| The echo's worst p99, ms | 2.8, 4.6, 3.0, 2.8 | 3.1, 10.6, 4.4, 3.1 |
| Strong search p99, ms | 16, 25, 19, 16 | 19, 47, 35, 23 |
| Write p99, ms | 280, 278, 264, 268 | 386, 376, 394, 319 |
| Restart, s | 10.5, 10.2, 11.0, 10.8 | 9.5, 9.8, 8.9, 9.4 |
| Lowest recall of a stage | 0.971, 0.977, 0.975, 0.975 | 0.976, 0.974, 0.975, 0.968 |
| Query nodes' s in `probeLists`, in 25 s of the conversion | none, 161, 144, 108 | none, 189, 147, 122 |
| Of that, `findLevel` | none, 7.8, 10.0, 7.6 | none, 16.4, 13.9, 12.7 |

## With fewer packed probes

The candidate was 54d759a7 with the change below. Both builds logged each audit. Three seeds are those above, to compare equal data.

| Seeds 940102 to 940105 | 0.6.0 | The candidate |
| --- | --- | --- |
| Stolen cores in the worst window | **10.6**, 0, 0, 0 | **8.3**, 0, 0, 0 |
| CPU time before the upgrade | 1,618, 1,228, 1,126, 1,147 | 1,477, 1,272, 1,160, 1,178 |
| In the restart | 1,766, 1,607, 1,493, 1,494 | 1,843, 1,754, 1,563, 1,559 |
| In the conversion | 1,631, 1,443, 1,278, 1,470 | 1,742, 1,509, 1,315, 1,548 |
| **The whole run** | 1,667, 1,400, 1,264, 1,369 | +1%, +5%, +3%, +4% |
| Search p99 of the worst 10 s, ms | 1,705, 21, 12, 18 | 1,819, 22, 13, 18 |
| Strong search p99, ms | 214, 22, 14, 15 | 196, 20, 14, 18 |
| Write p99, ms | 681, 302, 293, 252 | 623, 327, 301, **459** |
| MiB in the new format at the end | 498, 933, 994, 1,007 | 1,291, 1,476, 1,436, 1,429 |
| Lowest recall of a stage | 0.974, 0.976, 0.976, 0.976 | 0.973, 0.978, 0.977, 0.975 |

Other tenants disturbed the first pair. Its seed was the release's worst, so that case has no clean measurement with the change.

## Packed probes alone

[Packed probes](../search/packed-probes.md) save 2.2 KB per call, which a search of 30 shards needs. With 6 calls, they only cost CPU time. A single vector now has them from 16 calls on, where the longer encoding would exceed 60 KB per search.
Its hits are equal in both encodings. Smaller searches send the probes of 0.7.0 again, which was not measured on a real network.

| Seeds 940106 to 940108, 100 recall samples | 54d759a7 | With the change |
| --- | --- | --- |
| Stolen cores in the worst window | 6.6, 3.0, 0 | 2.2, 2.6, 1.4 |
| CPU time before the upgrade | 1,836, 1,603, 1,479 | 1,534, 1,545, 1,618 |
| In the restart | 1,910, 2,144, 1,737 | 1,678, 2,127, 1,923 |
| In the conversion | 1,743, 1,662, 1,380 | 1,583, 1,607, 1,579 |
| Search p99 of the worst 10 s, ms | 905, 819, 28 | 79, 237, 81 |
| Write p99, ms | 678, 426, 360 | 396, 439, 360 |
| Lowest recall of a stage | 0.982, 0.968, 0.977 | 0.966, 0.976, 0.965 |
| `findLevel` and `decodeProbes`, of `Searcher.Search` | 8.8%, 9.7%, 9.3% | 5.6%, 6.8%, 7.0% |

Five of these runs were disturbed, and their totals follow the stolen cores. Only the profiles show the gain: about 20 µs per search, or 1.3%, before the cost of the bytes.
So the change explains only a part of the difference between the first two tables. The rest can be the machines.

## The release 0.9.0

| Seeds 940102 and 950101 to 950103 | 0.6.0 | 646be0b4 |
| --- | --- | --- |
| Stolen cores in the worst window | **5.9**, 0, 0, 0 | 0, 0, 0, 0 |
| CPU time before the upgrade | 1,626, 1,265, 1,624, 1,279 | 1,448, 1,215, **1,941**, 1,221 |
| In the restart | 1,809, 1,526, 1,785, 1,670 | 1,997, 1,574, 1,931, 1,664 |
| In the conversion | 1,726, 1,365, 1,388, 1,423 | 1,806, 1,402, 1,370, 1,420 |
| **The whole run** | 1,717, 1,359, 1,538, 1,421 | 0%, 0%, +7%, -2% |
| Search p99 of the worst 10 s, ms | 263, 21, 52, 31 | **536**, 22, 81, 36 |
| Write p99, ms | 450, 272, 401, 279 | 418, 341, 399, 360 |

The median is 2.7% higher. Seed 940102 was chosen because it was the worst of 0.8.0, and it still has no undisturbed pair: this run of 0.9.0 took 16% more than the undisturbed one of 0.6.0 in the first table, on another machine.
Its window of 536 ms had no stolen cores, and a slow echo, so the machine was probably saturated. The third pair's first stage took 20% more. Neither was profiled.

## What remains

| Cost | Cause |
| --- | --- |
| Up to 20% more time in the scans of codes | The [difficulty ranges](../search/difficulty-ranges.md). The upper ones had 1 to 3% of the searches, and still efforts of 6 to 8 after a minute. All other searches, and all of 0.6.0, had 5 from second 10 on. That work is the fix itself. |
| About 20 µs on the data nodes, and 10 on the query nodes | The conversion's budget rises sooner, so these 30 s convert 42 to 58% more. |
| The write p99, which once missed its 400 ms | Probably that budget. It reaches 250 to 300 MiB/s within 15 s, and the store has 300 for all its clients. The slowest writes were in those seconds and in the restart. No run varied the budget, and nothing was changed. |
