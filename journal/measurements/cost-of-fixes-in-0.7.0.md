# What the fixes of 0.7.0 cost the main job

**Question.** The fixes add work to reads (a deferred recover, a confirmed record) and writes (one wrapper for resends, a stop request's poll). Does `headline` fail a search, or take over 10% more CPU time?

**Result.** No. [The manual](../../docs/reference/performance.md#the-upgrade-under-load) has three alternated pairs of aa75b5b0 and 34ec7682. The median CPU time per search was 1,220 µs against 1,305, within the earlier release's range, so no change is shown.
The worst window was better in two pairs and worse in one (30 against 22 ms). `bench` marks each of these runs as not valid, because `--until finalized` ends it before the conversion does.

**Unexplained.** Recall was lower in every pair, by 0.004 to 0.010, and the write p99 by 17 to 54 ms. No fix aimed at either. All six runs had one seed.

**Not measured.** Each fix's own cost, the whole conversion, and collections with a TTL or partitions, which `headline` lacks.

## Figures that the manual had before

They compared three runs with the seeds 731701 to 731703, through the conversion, on a processor without AVX-512. e9f57ffc is not in the history.

| | a3fa6a5 | 0.5.0 | Target |
| --- | --- | --- | --- |
| Failed searches | 23,859, 0, 0 | 0, 0, 0 | 0 |
| Search p99 of the worst 10 s, ms | Infinite, 36, 89 | **91, 32, 40** | 10, and flat |
| Server CPU µs per search | 1,618, 1,409, 1,444 | **1,165, 1,193, 1,233** | 600 |

The first run of a3fa6a5 lost 9 cores to other tenants. 0.5.0 had a recall of 0.964 to 0.974, a write p99 of 296 to 324 ms, and a strong p99 of **33**, 16 and **21** ms.
A build of 0.6.0 (e9f57ffc) then ran once beside 0.5.0 on a quiet machine, with `--until finalized --tail 30s --seed 710401`, and so only to the start of the conversion. Neither failed a search.

| | 0.5.0 | 0.6.0 | Target |
| --- | --- | --- | --- |
| Search p99 before the upgrade, and of the worst 10 s, ms | 11, **21** | 11, **18** | 10, and flat |
| Strong search p99; write p99, ms | 19; 289 | 18; 264 | 20; 400 |
| Restart, s | 9.8 | 11.0 | |
| Server CPU µs per search, before and in the restart | **1,275**, 1,784 | **1,277**, 1,574 | 600 |

## The manual's figures for 0.7.0

The seeds began at 810101.

| | 0.6.0 (aa75b5b0) | 0.7.0 (34ec7682) | Target |
| --- | --- | --- | --- |
| Failed searches, failed writes and violations | 0, 0, 0 | 0, 0, 0 | 0 |
| Search p99 before the upgrade, ms | 17, 12, 11 | 12, 11, 11 | |
| Search p99 of the worst 10 s, ms | **48, 28, 22** | **29, 24, 30** | 10, and flat |
| Strong search p99, ms | **42, 27, 20.1** | **25**, 19, **25** | 20 |
| Write p99, ms | 316, 316, 329 | 299, 268, 275 | 400 |
| Restart, s | 11.6, 11.3, 11.1 | 12.0, 10.7, 11.3 | |
| Server CPU µs per search | **1,406, 1,305, 1,187** | **1,343, 1,201, 1,220** | 600 |
| Recall@10 | 0.975, 0.978, 0.975 | 0.971, 0.967, 0.969 | 0.95 |

The runs end 30 s after the finalization, so they cover the restart and only the start of the conversion. 0.6.0's first run lost a core to other tenants.

The released commit, 227ae266, ran three more pairs on a host whose other tenants took 1.7 to 7.8 cores. None failed a search. Its worst windows were 360, 135 and 56 ms against 144, 787 and 346, and its CPU time 1,627, 1,865 and 1,685 µs against 1,963, 1,606 and 1,861.
