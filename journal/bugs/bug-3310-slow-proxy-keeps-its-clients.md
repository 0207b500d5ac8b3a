# BUG-3310: a proxy that had lost most of its cores kept its clients

**Finder.** [The full-size run of 0.8.0](../measurements/where-the-time-goes-in-0.8.0.md), with 250 million rows on separate machines.

**Symptom.** With 3.9 of its 6 cores stolen, one of nine proxies answered in 1.4 s on average for 8 s. The others took 18 to 34 ms and were half idle, and the cluster's p99 was 7.7 s. The proxy's read queue suspended the excess and refused nothing.
The leader ejected it about 8 s after the start. It returned, and was ejected four times in 2 minutes. Four further windows of 0.8 to 3 s each had one such proxy.

**Expected.** A proxy that reports queued reads while its peers have none loses its clients within about 2 s.

**Cause.** `ejectSlowNodesLocked` judges a proxy [only by the leader's probes](../control/slow-machines.md), which wait in no read queue. A proxy's report has no queue length, and only the conversion's budget reads its search latencies.

- 7 of 8 probes, 300 ms apart, must take 4 times the peers' median and 20 ms more. That needs at least 2 s, and two fast probes in a window prevent it.
- If a peer has recovered within 30 s, the proxy must stay slow for 5 s more.
- Without clients its probes can be fast, and it then returns after 30 s, although its cores may still be stolen.

The sum of the first two, about 7 s, is near the run's 8 s. We have not checked which of them applied there.

In that run's samples, the episodes at seconds 378, 428, 607 and 663 began within 10 s after the proxy had got clients again, following a time without any. Stolen time depends on demand: one proxy lost about 1 core while idle, and 4 a second after its clients had returned.
So an idle proxy's cores cannot decide its readmission.

## First attempt: ejection by search latency and lost cores

That patch was **not applied** at first: it ejected sooner, but the p99 on real processes was no better, and more searches failed.

Each proxy reports its used and available cores as query nodes do, averaged over 1 s. The leader ejects one for which all of this holds for 0.5 s, if the bound on ejected proxies has room:

- Its mean search latency is 4 times the median, and 20 ms more. Latency alone would let one client's expensive searches eject each proxy in turn.
- It has lost half of its cores, and twice the median share.
- It uses at most twice the median CPU time, since a busy process loses more on any shared machine.

**Replay.** We applied the three conditions to the run's samples of each second, with stolen time as the only loss, without the 0.5 s and the bound, and at most once per proxy in 30 s. They matched 31 times; latency alone matched 43 times.
Each of the 10 episodes with a mean over 500 ms and over 3 stolen cores had a match by the second in which it passed 500 ms. The two worst matched at 16:37:37 and 16:38:26, where the leader ejected at 16:37:43.9 and 16:38:31.8.
In the other direction, 23 of the matches were followed by no mean of 500 ms within 10 s, though each by one over 100 ms. A replay cannot show what moving the clients costs.

**Real processes.** `segue-dev bench` sent 2,000 searches/s for 14 s over 20 connections to five proxies with `GOMAXPROCS=2`, with 20,000 rows. The fault began after about 4 s, on one proxy. The versions alternated.
The host's 32 cores had a load average of 37 to 156, so the faults' severity varied between runs. Each cell lists its runs in order. No answer was wrong.

| Fault | Version | Ejected after, s | Worst 10 s p99, ms | Failed searches |
| --- | --- | --- | --- | --- |
| Pinned to one core at nice 13, beside a busy loop in its own session | Before | never, 2.9, 10.2, 6.5 | 688, 620, 684, 1,543 | 0 |
| | Patch | 2.7, 1.4, 1.7, 1.0 | 1,893, 1,283, 844, 90 | 0 |
| At nice 19, beside a busy loop in the client's session | Before | 6.1, 3.1, 5.8, never, 3.3, 2.3, 2.5 | 1,161, 3,750, 518, 105, 3,165, 2,966, 1,528 | 0 |
| | Patch | 2.0, 0.9, 1.4, 3.6 (by probes), 4.5, 1.6 | failed, 3,261, 791, 4,061, 8,798, 1,078 | 301, 0, 0, 16, 84, 0 |
| The same with four loops | Before | 7.1, 6.2 | failed | 610, 382 |
| | Patch | 2.0, 6.4 | failed | 258, 1,050 |
| `SIGSTOP` for 140 of every 200 ms | Before | 4.6, never, 2.7 | 145, 144, 127 | 0 |
| | Patch | 3.6, 3.8, 7.0 (all by probes) | 134, 144, 146 | 0 |
| Control: 600 closed-loop clients of another collection on one proxy, at a median of 35 to 64 ms | Patch | never, in 3 runs | 56, 56, 62 | 0 |

The recorded failures were timeouts in the proxy's read queue; those of the run with 301 were not recorded. A stopped process has neither stolen time nor a run-queue wait, so the rule cannot see `SIGSTOP`.

**Why the p99 did not follow.** An ejection moves only new searches. Those that the proxy has already queued stay, and 2 s of a fifth of the traffic are 4% of a window, so they still set its p99. An earlier ejection helps only if the queue grows slowly, as in the full-size run, where the proxy kept over a core. Here it kept a few percent of one.
With the patch, the fault's first second was also usually worse. One suspect is the measurement itself: a sample of `/proc` takes 0.9 ms of CPU time, four times a second, which matters at such a share. We did not isolate that.

## Fix

The same rule is now applied, with these changes:

- A proxy averages its cores over 0.5 s instead of 1 s, and reads `/proc` only for a report with searches.
- It is ejected at once if the bound has room. Otherwise it displaces a peer like any slow node.
- An ejection that begins within a minute after the last one lasts twice as long, up to 4 minutes, since most episodes began at a proxy's return.

An ejected proxy does not refuse its queued reads. Once its clients had left, it answered them within a second in the runs below.

**Why the first measurement misled.** In the full-size run's samples, a starved proxy kept 1.1 to 1.6 cores, and its mean latency rose over 1 to 5 s before it passed 500 ms. A process at nice 19 gets almost no CPU time, so it could neither report nor hand over.
A hypervisor instead stops a processor for some milliseconds and accounts for it. We imitated that: `SIGSTOP` and `SIGCONT` in a cycle, with the stopped time as the steal column of a private `/proc/stat`.

**Real processes.** 2,000 searches/s over 20 connections to five proxies with `GOMAXPROCS=1`, of which each needed 0.11 to 0.15 cores. The fault lasted 14 s. Both versions ran at the same time, on a host with a load average of 78 to 192.
Each cell lists its runs in order. In these runs no search failed, and no answer was wrong.

| The proxy runs for | Version | Ejected after, s | Worst 10 s p99, ms |
| --- | --- | --- | --- |
| 3 ms of 63 | Before | 3.4, 2.6, 3.9 | 2,580, 569, 1,133 |
| | Now | 1.1, 1.3, 1.3 | 369, 198, 709 |
| 1 ms of 18, so that its probes are often fast | Before | never, never, 12.8 | 81, 83, 175 |
| | Now | 1.5, 2.6, 1.2 | 57, 62, 108 |
| 10 ms of 30, which suffices | Before, now | never | 42, 51 |
| Control: no fault | Before, now | never | 150, 119 |
| Control: 600 closed-loop clients on one proxy, two runs | Before, now | never | |

Three further pairs first stopped another proxy for 280 ms of 285, for 4 s and without stolen time, to make it a recovered peer. Neither version ejected that one in time, so it set the worst window: 2.4 to 3.6 s, and 56 failed searches in one run of the earlier version.
The starved proxy was then ejected after 1.2 s instead of 2.6 to 2.7 s.

**Remains.** This was not run again at full size. The searches of the first 1.5 s are still slow. A loss that neither stolen time, a run queue nor a quota shows is found only by the probes. So is that of a proxy before 0.8.0, or of one without a peer that has clients.

**Tests.** `TestProxyThatHasLostItsCoresIsEjected` replaces the expected failure, and adds the cores to its reports. Also `TestStarvedProxyIsEjectedAfterThreeReportsAndReturns`, `TestProxyIsNotEjectedUnlessItsMachineDelaysItsSearches` and `TestStarvedProxyWaitsOnlyToDisplaceAnEjectedPeer`.

**Cost.** A proxy with searches reads `/proc` four times a second, which took 0.9 ms each in the first attempt. By the replay, most ejections are of a proxy whose mean would have stayed between 100 and 500 ms.
