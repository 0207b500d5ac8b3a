# BUG-319: an upgrade on a saturated host fails searches and stalls writes

**Finder.** The developers' own benchmark runs.

**State.** Open. No fix was attempted after [BUG-603](bug-603-retries-sustain-an-overload.md).

**Symptom.** One run each of bc8222b, on an otherwise idle 32-core AMD EPYC virtual machine, with `--dir` on tmpfs. Neither had a violation.

| `segue-dev bench --scenario` | `pangolin --warmup 5s --baseline 20s --timeout 150s` | `shop --rows 5000000 --generation 2 --warmup 5s --baseline 35s` |
| --- | --- | --- |
| Answered searches/s | 3,680 to 8,157 of 9,000, in periods of 9 s | 351 to 1,947 of 7,500, in periods of 3 s |
| Failed searches, writes | 624,428 and 29,002 | 264,211 and 0 |
| `write_stall_seconds` | 135 | 44 |
| Server CPU ms per answered search | 4.6 | 35 |
| Worst p99 of the idle loopback echo, s | 9.1 | 2.8 |

`pangolin` exceeded the host before its upgrade began, and did not convert within the 150 s. [Earlier runs](overload.md) took 1.8 to 2.0 ms per search.

**Probable causes.** None was confirmed on a cluster.

- Searches cost more since the recall fix ([performance.md](../docs/performance.md)), and the work for a read that another shard refuses is wasted.
- A shedding node chooses by rank among the reads of the last 10 ms. Nodes that get a processor at different times therefore answer different reads, and a search needs all shards.
  `TestKnownBugDescheduledNodesAnswerDifferentReads` simulates an extreme case, with a goodput of 1% of the capacity.
- Most of the write stall is in `bench` itself: that figure covers acknowledged writes, and a request times out after 10 s. Each write twice takes the model's `RWMutex` exclusively, and then
  waits for all checks of searches, in a process that lacks processors. Beyond 30,000 waiting writes, `bench` counts a write as failed without sending it. The runs do not show how many failed in the servers.
