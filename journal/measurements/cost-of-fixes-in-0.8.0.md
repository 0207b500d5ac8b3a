# What the fixes of 0.8.0 cost the main job

**Question.** `headline` may take at most 10% more CPU time than 0.6.0. It took 4% less at b312b96b, in noisy runs, and 8% more at ec9fb64f. Which of the fixes after 350a9354 added the time?

**Result.** Profiles show most of it in the index search of the query nodes, and counters point to the [difficulty ranges](../search/difficulty-ranges.md). Difficult queries now need their own proof, and keep a higher effort until they have it.
No other fix showed as much as 0.5% in them. Nothing was changed, because that work is the fix itself.

## At full size

Three alternated pairs each, on a separate 32-core machine, with `--warmup 5s --baseline 20s --until finalized`. CPU times are the servers' µs per search.

| | 0.6.0 (aa75b5b0) | ec9fb64f |
| --- | --- | --- |
| CPU time before the upgrade | 1,339, 1,177, 1,184 | 1,279, 1,273, 1,287 |
| CPU time in the restart | 1,824, 1,611, 1,482 | 1,976, 1,732, 1,674 |
| Search p99 of the worst 10 s, ms | 29, 19, 13 | 28, 32, 27 |
| Write p99, ms | 313, 295, 293 | 351, 311, 304 |

The next pairs had `--tail 3s --recall-samples 100` and the seeds 830101 to 830103. None had a failed search, a failed write or a violation.

| | 350a9354 | 01fa2616 |
| --- | --- | --- |
| CPU time before the upgrade | 1,271, 1,469, 1,300 | 1,552, 1,576, 1,313 |
| Of that, query nodes | 870, 1,048, 891 | 1,114, 1,134, 907 |
| Proxies | 308, 318, 313 | 331, 339, 310 |
| Data nodes | 81, 85, 79 | 92, 89, 81 |
| CPU time in the restart | 1,575, 2,086, 1,784 | 1,668, 2,098, 1,896 |
| CPU time in the conversion's first 3 s | 1,160, 1,309, 1,354 | 1,233, 1,338, 1,353 |
| CPU s of the whole run, with loading and the generator | 2,255, 1,848, 1,793 | 1,861, 1,929, 1,700 |
| Search p99 before the upgrade, ms | 15, 15, 11 | 28, 19, 13 |
| Search p99 of the worst 10 s, ms | 29, 109, 25 | 31, 111, 34 |
| Write p99, ms | 302, 332, 285 | 351, 335, 296 |
| Lowest recall of a stage | 0.981, 0.968, 0.974 | 0.974, **0.947**, 0.967 |

So the first 25 s of traffic cost 22%, 7% and 1% more, and the time after the restart 6%, 2% and 0%. The first run of 350a9354 took 179 s instead of 97, because it waited for the host's processors.
The recall of 0.947 is that of at most 100 samples in a restart. The second seed's worst window is over 100 ms in both builds; its cause was not examined.

The last pairs had `--tail 30s --recall-samples 600` and the seeds 830201 to 830203. None had a failed search, a failed write or a violation.

| | 0.6.0 (aa75b5b0) | 26a7f556 |
| --- | --- | --- |
| CPU time before the upgrade | 1,617, 1,381, 1,315 | 1,456, 1,320, 1,401 |
| Of that, query nodes | 1,153, 971, 923 | 1,051, 930, 975 |
| CPU time in the restart | 1,755, 2,349, 1,536 | 1,836, 2,569, 1,672 |
| CPU time in the conversion's first 30 s | 1,728, 1,689, 1,345 | 1,463, 1,902, 1,487 |
| CPU s of the whole run | 3,432, 3,121, 2,824 | 2,962, 3,003, 2,802 |
| Search p99 before the upgrade, ms | 332, 12, 12 | 16, 11, 14 |
| Search p99 of the worst 10 s, ms | 1,083, 698, 13 | 46, **1,505**, 26 |
| The echo's worst p99, ms | 386, 261, 2.2 | 8.1, 63, 3.4 |
| Strong search p99, ms | 222, 81, 15 | 29, 73, 21 |
| Write p99, ms | 795, 446, 267 | 298, 430, 316 |
| Restart, s | 17.8, 13.9, 10.3 | 8.6, 10.9, 9.6 |
| Lowest recall of a stage | 0.974, 0.968, 0.969 | 0.968, 0.970, 0.970 |
| Stolen cores in the worst window | 9.9, 0.09, 0.01 | 0.02, 0.02, 0.03 |

The median CPU time is 1.5% higher, within the earlier release's range. But 0.6.0's first run lost 10 cores to other tenants, so that pair says nothing. The other two have -4% and +7% before the upgrade, +9% in the restart, and +13% and +11% in the conversion.
With the second seed, both builds had a bad window and a slow echo without stolen cores, so the machine was probably saturated. In the only undisturbed pair, the worst window was twice that of 0.6.0.
The restart and the conversion were not profiled.

## Each fix

The same two builds ran side by side on a shared host, five times, with 1.5 million rows, 4 query nodes, 2 proxies, 1,500 searches/s and 5,000 written rows/s. The later one took 1 to 4% more CPU time in 45 s.
The table sums their CPU profiles, which cover about 284,000 searches of each build. A search cost about 1,620 µs.

| Fix | Where | CPU µs per search, before and after |
| --- | --- | --- |
| Difficulty ranges (753224c4) | `Searcher.Search`, with audits | 452, **479** |
| | The proxy's classes and audits | 6, 9 |
| Ejection of a starved proxy (2a013891) | `readCPUSample` in proxies | 0, 6.5. That is 4.6 ms/s per proxy, so about 2 µs at full size. |
| Request memory (a0c52153) | `admitRequestMemory` | 0, 0.7 |
| Spilled rows (746bd23d) | `applyBatch`, while nothing is spilled | 37, 36 |
| Reservations (a5f3c8d9) | `Insert` and `Upsert` in proxies | 21, 20 |
| A log owner's bounds (cfdf26eb), flushes (72d74a17) | All of the data nodes | 245, 246 |
| Disk probes (6c2ab85e) | `ProbeDisk` | 0, 0.1 |

## Why the ranges cost more at first

A temporary build counted the query nodes' time by range at one proxy, with 4 million rows and 2,250 searches/s per proxy. Each cell has the main efforts, the ms per search, and the ms of all audits.

| Seconds of traffic | Difficulty below 4 (94% of the searches) | Below 16 (6%) | The rest (0.5%) | Audits over searches |
| --- | --- | --- | --- | --- |
| 0 to 5 | 8 to 5; 0.70; 979 | 8; 3.6; 822 | 8; 10.3; 0 | 19% |
| 5 to 10 | 5; 0.49; 76 | 8 and 7; 2.4; 373 | 8; 6.8; 104 | 7% |
| 10 to 15 | 5; 0.45; 121 | 7 and 6; 1.7; 240 | 8; 7.4; 4 | 6% |
| 15 to 20 | 5; 0.41; 89 | 6; 1.6; 140 | 8; 6.1; 109 | 5% |
| 25 to 30 | 5; 0.40; 67 | 6; 1.6; 52 | 8; 4.7; 13 | 2% |

The upper ranges have a sixteenth of the searches, but 14 to 33% of their time. A class's audits are paid by its own searches, so the first range has its proof within 5 s, the second within 15 s, and the third not within the run.
With one class, all had effort 5 and audits of 2% from the first proof on. The measured stage, from second 5 to 25, is thus the most expensive one. The second range also settles at effort 6 instead of 5.

| Option | Why not |
| --- | --- |
| Start the upper ranges at the first range's effort | They would be served without a proof, which is the bug. |
| Pay for their audits from the whole field's searches | The number of audits stays. They would move into the first seconds after a load, which are already the slowest, and out of the measured stage. |

## Without the ranges

Three builds ran side by side with 3 million rows and 2,000 searches/s, and began their traffic together.

| CPU µs per search, two seeds | 350a9354 | 92187fd6 with one range | 92187fd6 |
| --- | --- | --- | --- |
| Query nodes | 598, 700 | 617, 709 | 600, **808** |
| All servers | 1,475, 1,534 | 1,543, 1,568 | 1,533, 1,668 |
| The unchanged generator | 505, 402 | 523, 410 | 526, 409 |

So the ranges cost the query nodes nothing with one seed and 14% with the other, probably by the share of difficult queries. The other fixes added 2 to 5%, while the generator differed by 2 to 4%.
A first attempt was inconclusive, because its traffic began up to 9 s apart on a host with a load of 80. Its query nodes took 608, 656, 681; 699, 689, 793; and 748, 691, 733 µs.

**Not explained.** The write p99 was 3 to 49 ms higher in the first six pairs at full size, and in the only undisturbed one of the last three. The profiles show no added CPU time on the write path.
