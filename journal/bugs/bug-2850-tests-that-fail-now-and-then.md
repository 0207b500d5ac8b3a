# BUG-2850: some tests fail now and then

**Finder.** Their runs on busy hosts, listed by a review (a model).

| Failure | State |
| --- | --- |
| `TestRollingRestartFromAPreviousReleaseAndBack` once got EOF while a proxy of d58eb88 stopped | Probably [BUG-822](bug-822-drain-interrupts-slow-calls.md) in that released binary. Not proven. |
| `verify` fails a liveness rule on a busy host | Open; its limits are unchanged. Seed 959822266 did so in CI, and [834330385](bug-2849-race-detector-runs-bubbles-on-one-thread.md) on servers with the race detector. |
| The downgrade of seed 743509596 [took over 3 minutes](../control/downgrade.md#runs-under-faults) | [Its cause is fixed](../control/load-rewrites.md). A rerun of that seed passed in 171 s, with 30 faults, on a busy host. |
| A writer twice waited 45 s for the lease of a cache file | [Two causes are fixed](../search/cache-verification.md). Neither is proven to be that of those runs. |

These tests were not looped under CPU contention. A failed seed of `verify` keeps its directory, with the nodes' logs.
