# The upgrade on 60 query machines

20 million 128-d rows, 15 shards with 4 replicas, 9,000 searches/s and 25,000 written rows/s. docs/scaling.md describes the machines.

## First run: two capacity faults

The baseline p99 was 18 to 40 ms in most sampled seconds. Then half of each shard's replicas and half of the proxies restarted at once. The cluster answered
3,700 searches/s during the restart, and did not recover when all nodes were back: 16,448 searches failed in 40 s, and the run was abandoned.

| Cause | Change |
| --- | --- |
| Query machines were about half busy, so half of them could not carry the load | A wave takes a quarter of a shard's replicas, or one |
| All 32 client connections had moved to the 4 proxies of the first wave, and stayed there. The other 4 were 99% idle | A proxy ends each gRPC connection gracefully after about a minute |

No run on one host showed either: there, a stopped node's CPU time goes to the others. The second run also had smaller proxy waves and a higher
floor for read shedding, so the gain of each change alone is unknown. Its restart took 9.2 s without a failed search, and 2 minutes later each proxy had 3 to 5
connections.

## Second run: the conversion stalled

After 342 s, 4% of the old bytes were gone. Rewrites took 121 s on average, because 34 to 49 tasks shared a budget of 54 to 184 MiB/s, and a task frees
nothing until it ends. Meanwhile flushes added runs, searches got slower, and the throttle read that as congestion. The soak tests show the same loop
without a conversion.

This was not fixed. The candidates:

- Start only as many tasks as the budget finishes in about 10 s, so that each merge pays off early.
- Give compaction a floor that follows the write rate, and refuse writes when the run count still grows.
- Find out why proxies shed reads in bursts while they and the query nodes have idle cores. Stolen CPU time on these machines is a guess, not a finding.
