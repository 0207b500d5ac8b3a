# The duration of CI

**Problem.** `.ci/run` took 22 minutes on 32 cores at cb30d00, with most cores idle. Its log showed three serial waits:

| Stage | Duration | Cause |
| --- | --- | --- |
| Client tests | 353 s, then 141 s | One pytest process for each version of pymilvus, in sequence |
| Race detector | At least 337 s | `ivf` 337 s, `maintenance` 250 s, `shard` 247 s and `wal` 221 s, each on about one core |
| Known bugs | Over 120 s | Timeouts |

| Change | Its own effect |
| --- | --- |
| Three pytest workers, with pymilvus 2 beside them | 494 s to 173 s, measured on a busy host. Ports need a lock, because two workers could probe the same free range. |
| The race tests and the known bugs run beside the client tests and `verify` | The stage lasts as long as its longest sequence. `-p=8` keeps the race tests from taking the clusters' cores, and the slow packages start first. |
| `-short` skips six recall tests of `ivf` that search from one goroutine | About 120 s of that package's 343 s under the race detector. `make test` still runs them. |
| Downloads and the builds of releases overlap the linters | Not measured alone |
| The cross-version tests also run beside cb30d00 | Adds a second pass of about 55 s |

**Result.** The first whole run took 810 s, with other work on 8 of the cores: build and lint 143 s, `make test` 140 s, and then 498 s for the longest sequence
(pymilvus 2, `verify --secure`, known bugs). The race tests took 283 s.

**Not chosen.**

- `t.Parallel` in `wal` and `maintenance` gained nothing under the race detector: they need `GOMAXPROCS=1` there ([why](../log/log-takeover.md)).
- Network namespaces would separate the ports, but need a privilege that a CI host may lack.
- Other tests do not run beside `make test`, which uses every core. A saturated host fails tests with real timeouts: a history check that ran beside
  `make test-broken-builds` had 13,190 acknowledged writes and failed its coverage check, and had 55,665 in a run without it.

## A crash of the race detector

One CI run ended with SIGSEGV in `__tsan::SlotLock`, in the tests of `role/query`. It was the defect that [`wal` had met](../log/log-takeover.md): the timers of a synctest bubble share one detector context.
Only two of the 23 packages that use bubbles avoided it. Eight goroutines that receive from `time.After(0)` crash in 4 of 4 runs, and in none of 3 with one processor.
`bubble.RunTest` now limits the processors while a bubble runs, so the other tests keep their threads, and the linter forbids `synctest.Test`.

## The wait for search iterators

Since 0.7.0, a drain waits a minute for an iterator that was abandoned. Two tests shortened that wait, so no upgrade under clients ran at the default. These are single runs on a busy machine:

| Test | Shortened | Default | Decision |
| --- | --- | --- | --- |
| `test_client_works_through_upgrade_rollback_and_conversion` | 32 s | 516 s, passed | CI runs both. The default has its own stage, beside longer ones. The short wait stays, since it makes iterators cross restarts that do not wait for them. |
| `verify`, seed 11 | 97 s | 100 s, passed | |
| `verify`, seeds 12 to 14 | Not run | 221, 142 and 170 s, passed | It keeps 1 s. An upgrade of seed 12 waited for iterators that faults had ended, and took over 2 of the 3 minutes that a stage may take. Random seeds would fail CI now and then, unless that limit were raised. |

`SEGUE_ITERATOR_PAUSE` does not change what `verify` accepts as a correct iteration. `verify --features` has no rollout, and [now runs at the default](../bugs/bug-2851-blind-spots-of-verify.md).
