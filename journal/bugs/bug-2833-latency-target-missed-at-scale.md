# BUG-2833: large upgrades miss the p99 of 40 ms

**Finder.** The project's own benchmarks, listed by a review (a model).

**Symptom.** The worst 10 s had a p99 of seconds with [250 million rows](../measurements/250-million-rows.md) and in `pangolin`, and `double` failed 504,641 searches. A search takes over twice the target's CPU time.
[performance.md](../../docs/reference/performance.md) has the current figures, and [full-size-runs.md](../measurements/full-size-runs.md) the runs.

**Causes.** Each search visits every shard, so its [cost](../measurements/search-budget.md) grows with their number. The scenarios on one machine saturate it. On separate machines, the worst window came from a proxy that had lost 4 of its 6 cores.

**Open.** [worst-window.md](../measurements/worst-window.md) and [restart-cost.md](../search/restart-cost.md) have the changes that lowered the peaks. Routing by centroid would cut the fan-out, but is a redesign, and was not tried.

**Test.** None in CI, since those runs need a whole machine or a cluster. `segue-dev bench` reports each missed target.
