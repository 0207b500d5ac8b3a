# BUG-2844: the benchmarks omit their worst moments

**Finder.** A review of the tests' history, by a model.

**Open.** Nothing was restored: each item needs runs on a whole machine, and a changed window would make the figures incomparable with those of earlier releases.

| Easing | State |
| --- | --- |
| `wide` crashed under `RLIMIT_DATA` ([cold-reads.md](../search/cold-reads.md)) | Only the nodes enforce its memory limit. A control group needs privileges. |
| The generator that showed the stalls of `overload` [was replaced](../measurements/generator-cost.md) | Not examined again. |
| The clean run with [101 million rows](../measurements/hundred-million-rows.md) had twice the query machines, and waited for the splits | Not repeated. |
| The runs with [250 million rows](../measurements/250-million-rows.md) followed 45 s of traffic, and `headline` omits its warm-up | A cold start has no target. Its latency is [BUG-2819](bug-2819-first-traffic-is-slow.md). |
| The targets of `zone` and `slow` omit 10 s after the fault | That window has no target. performance.md states it for `zone`. |
| The clients retry as pymilvus does | Failures are not counted as the Node SDK would see them. |
