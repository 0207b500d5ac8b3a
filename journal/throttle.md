# Throttle

**Problem.** Conversion should use the store's spare bandwidth and leave search p99 flat, without tuning. Feedback arrives
about 1.5 s late, and log PUT latency has p50 15 ms and p99 120 ms on an idle store.

**Design.** Multiplicative decrease and an accelerating increase, on a binomial test: count the samples above a threshold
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
