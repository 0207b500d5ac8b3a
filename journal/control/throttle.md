# Throttle

**Problem.** Conversion should use the store's spare bandwidth and leave search p99 flat, without tuning. Feedback arrives
about 1.5 s late, and log PUT latency has p50 15 ms and p99 120 ms on an idle store.

## First design

Multiplicative decrease and an accelerating increase, on a binomial test: count the samples above a threshold
derived from a quiet baseline. The test works at 5 samples per second and at thousands, where a measured p99 would not.
PUT latency is judged by its median. Congestion must show in two steps, because one process pause makes many searches
slow at once. Traffic at the floor counts as quiet, so a slowdown with another cause becomes the baseline.

**Measurements.** These are from the simulated store of `go test -v ./internal/throttle`, not from a cluster. It has
300 MiB/s, queues above 80% utilization, and pauses 3% of the searches in one step of 20. Each cell is the range of
3 seeds over 150 s. The worst 10 s window without congestion has p99 5.8 ms.

| largest increase per step with searches | other settings | share of capacity | worst window p99 | share of 4 GiB/s |
| --- | --- | --- | --- | --- |
| 50% | start at 64 MiB/s, decrease to 70%, return to 85% | 77-80% | 10.6-12.7 ms | 73-78% |
| 10% | start at 32 MiB/s, 75%, 90%, hold after a slow step, probe twice as fast | 73-78% | 8.6-9.2 ms | 63-70% |
| **7%** | start at 32 MiB/s, 75%, 90%, hold after a slow step | 67-76% | 7.4-8.2 ms | 54-65% |

**Wrong guess.** The first version used a fast start, as TCP does. With late feedback the rate overshoots by the cube of
the step, and the headline figure is the worst window, so one overshoot decides it. The 7% step takes 15 s to reach
240 MiB/s. `cold` needs about 55% of the store, so it fits. Without searches the step stays at 50%, and the simulation
reaches 99% of the capacity.

**Limits.** Two pauses in adjacent steps look like congestion; one of three seeds loses about 9 points to that. When search
latency triples for another reason, the first 20 s average 68 MiB/s before the rate recovers.

`--disable-throttle` exists for the control run of the benchmark.

The floor, the two limits and the treatment of bursts came later: see [compaction-debt.md](compaction-debt.md). With them, the same simulation
gives 69–77% of the capacity and a worst window of 7.4–8.2 ms, and 132 MiB/s in the first 20 s after an unrelated slowdown.

## Second design: test the cause

The first design had grown to two limits, three detectors and 41 constants, in 542 lines. A peak of client traffic still cut the budget
from 133 to 6 MiB/s for 45 s. It treated every slowdown as its own fault until it had reached the floor, and then remembered the rate
of that congestion. Its replacement has one rate and one test for all signals, and 313 lines, which include a second limit in the bucket.

A correlation between load and latency proves nothing, so the controller experiments: it pauses, and looks whether the slowdown ends.
The figures are from the same simulation, whose bounds are 65% of the capacity and a worst window of 8.5 ms.

| Order of events | Largest increase | Share of 300 MiB/s | Worst window p99 |
| --- | --- | --- | --- |
| Pause, resume, and decrease after three more slow steps | 7% | 69–72% | 10.4–11.5 ms |
| The same, after one more slow step (12 settings) | 4–6% | 60–69% | 9.5–11.5 ms at worst |
| Decrease to 75%, pause only if the slowdown persists, undo if it outlasts the pause | 7% | 73–77% | up to 9.1 ms |
| | 6% | 72–76% | up to 7.9 ms, and 9.1 on a store of 40 MiB/s |
| | 5% | 72–78% | up to 7.8 ms |
| **Chosen: the same, with the noise of the signal** | **5%** | 68–78% | up to 8.1 ms |

**Wrong guess.** I expected the pause to belong before every decrease, because no peak then lowers the rate at all. But each ordinary
cycle paid 1.5 s of idleness, and repeated the harmful rate for the confirmation. Decreasing first is cheap when it is right, and is undone when it is wrong.

**What the simulation missed.** The threshold first included three standard errors of the samples, which assumes that they are independent. On a real host at a
load of 100 on 32 cores, whole steps are fast or slow. A step that is selected for being slow is usually followed by a faster one, so each pause seemed to
help, and a conversion ran at about half of its store's bandwidth. With a host slowdown that lasts about a second, the simulation gave 7 to 136 MiB/s of 300
(log-normal, σ 0.3 and 0.6). The threshold now uses the average change between steps, and gives 160 to 233. With twice that change instead of three times,
the worst seeds had 75 to 131. A second decrease right after a successful pause is gone too: it doubled the cost of a peak that ended during the pause.

The constants were selected on this simulation. During 30 s in which searches are 4 times slower for another reason, background work keeps 94% of its
throughput; under a ramp to 10 times, 76%. The first 20 s after an unrelated slowdown average 216 MiB/s, against 132. The `headline` model of
[compaction-debt.md](compaction-debt.md) converts in 114 to 129 s, against 142 to 157.

- Means replace quantiles, so a signal is two sums and the error share needs no test of its own. The price is less sensitivity to a slowdown of 1% of the searches.
- A constant error rate with another cause no longer lowers the budget. The test of the back-off now derives its errors from the store's capacity.
- A request costs at least 16 KiB, and the required rate counts flushed files at that cost. The floor of 4 MiB/s then allows 256 requests per second.
  The first value was 128 KiB, with a required rate in file sizes. On a saturated host, 2 of 27 `verify` seeds then missed the conversion timeout: compaction of
  files of a few KiB used up a budget of 5 to 30 MiB/s, the required rate was about 0.1 MiB/s, and 3,000 to 4,000 segments accumulated. Correcting only the required
  rate left 3 of 23 failing; each new leader measures it from zero, and it does not hold against the store's signals. Neither value was measured on a real store.

**The operator's limit** capped compaction too, so 14 MiB/s stopped all writes after 7 minutes. It is now a second balance that only conversions draw on. In the
`headline` model, limits of 1 and 14 MiB/s refuse no write in 30 minutes, at a pressure of at most 1.58.

**On a cluster.** One run of a sixth of `headline` (1.67 million rows, one shard, a store of 50 MiB/s) at a host load of 120 on 32 cores converted in 130 s, with no
failed search. The version with standard errors had converted 38% of the bytes after 106 s, when it was stopped. The host was too busy to compare latencies.

## The first step of a new leader

A new leader had no baselines, and its background work started at once. Every latency then counted as a slowdown against 0: after a zone's loss, the budget fell from 32 to 10 MiB/s and stayed there for 20 s.
The first step with samples now sets a latency's baseline. In the simulation, the first 20 s average 159 to 168 MiB/s; two seeds had 85 and 44 before.

The PUT signal has since become [a geometric mean](../log/write-tail-latency.md#the-fix).

The start rate and the recovery from noise have changed too: see [what a conversion waits for](conversion-speed.md#the-budget).
