# BUG-319: an upgrade on a saturated host fails searches and stalls writes

**Finder.** The developers' own benchmark runs.

**State.** Open. One cause, in `bench`, was changed. No fix of the servers was attempted after [BUG-603](bug-603-retries-sustain-an-overload.md).

**Symptom.** One run each of bc8222b, on an otherwise idle 32-core AMD EPYC virtual machine, with `--dir` on tmpfs. Neither had a violation.

| `segue-dev bench --scenario` | `pangolin --warmup 5s --baseline 20s --timeout 150s` | `shop --rows 5000000 --generation 2 --warmup 5s --baseline 35s` |
| --- | --- | --- |
| Answered searches/s | 3,680 to 8,157 of 9,000, in periods of 9 s | 351 to 1,947 of 7,500, in periods of 3 s |
| Failed searches, writes | 624,428 and 29,002 | 264,211 and 0 |
| `write_stall_seconds` | 135 | 44 |
| Server CPU ms per answered search | 4.6 | 35 |
| Worst p99 of the idle loopback echo, s | 9.1 | 2.8 |

`pangolin` exceeded the host before its upgrade began, and did not convert within the 150 s. [Earlier runs](overload.md) took 1.8 to 2.0 ms per search.

**Beside the previous release.** `pangolin --seed 1 --warmup 3s --baseline 20s --tail 1s --until restarted --timeout 45s`, alternated. Three of the six runs timed out during the initial indexing,
and the restart of some others was cut short.

| | a3fa6a5, two runs | f22e908, one run |
| --- | --- | --- |
| Failed searches | 24,229 and 9,052 | 252,313 |
| Failed writes | 2,777 and 265 | 9,293 |
| `write_stall_seconds` | 9.6 and 17.5 | 28.7 |
| Server CPU ms per search, before the restart | 2.2 and 2.3 | 3.7 |

So a3fa6a5 fails too, but only once the restart begins. On a4df15f, `headline` also saturates the host, and [fails searches](../docs/performance.md) where a3fa6a5 fails none.
The first error of each such run came from a query node, so the findings below may not hold for it.

**Causes.** The figures are from six runs of `pangolin --generation 2 --search-rate 11000 --seed 1 --warmup 3s --baseline 25s`, three of them without the rule of
[BUG-742](bug-742-refused-read-skips-a-replica.md). They answered 5,732 to 7,354 searches/s.

| Suspect | Finding |
| --- | --- |
| The cost of a search | The main cause. An answer took 3.7 to 4.9 CPU ms, so 32 cores cannot answer 9,000 per second. Searches cost more since the recall fix ([performance.md](../docs/performance.md)). |
| Nodes that shed different reads | Not a cause here. Nodes refused at most 4,796 calls in a run, and the proxies refused 177,398 to 324,449 searches. `TestKnownBugDescheduledNodesAnswerDifferentReads` still shows that weakness in a simulation. |
| The lock of `bench`'s model | Each write twice took an `RWMutex` exclusively, and so waited until all blocked checks had got a processor. It is now a `Mutex`. No write failed in these runs, and the longest stall was 11 to 15 s. They have no upgrade, so they do not measure the change alone. |
| Hedges | 177,345 to 223,373 in a run, about one per answered search of 15 calls. |

The remaining stall was not divided between the servers and `bench`, whose own loopback echo had a p99 of up to 2.5 s.
