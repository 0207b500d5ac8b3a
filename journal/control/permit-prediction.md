# Predicting the load after a drain permit

**Problem.** In the [run with 250 million rows](../measurements/where-the-time-goes.md), the leader refused a permit, ordered a temporary replica, and granted the permit 13 s later without it. The worst window had a p99 of 3.3 s.
The rule had four faults: [BUG-2301](../bugs/bug-2301-idle-collections-hid-an-overload.md), [2302](../bugs/bug-2302-permit-preceded-its-temporary-replica.md),
[2303](../bugs/bug-2303-slow-peer-with-few-reads.md) and [2304](../bugs/bug-2304-temporary-replica-on-a-loading-node.md). Its timeout also granted any permit (BUG-320).

A stricter rule must not delay healthy nodes: when all get SIGTERM at once, the second wave should follow the first wave's first reads.
The other design, which shifts the reads off a node before it stops, was built at the same time. [That trial now decides](read-shifting.md), and the prediction delays only the permits whose reads a trial does not cover.

## Decisions

Only the chosen options were built. The others were rejected by calculation, or had failed before.

| Question | Rejected | Chosen |
| --- | --- | --- |
| The survivor's speed | Its read time relative to the fastest replica. With two replicas, that is the node that stops, so a slowdown there makes the survivor look faster. | The shard's read rate times the survivor's own mean time. Ten reads in 30 s yield a mean. Scans have a mean of their own. |
| Lost CPU time | Dividing the wall-clock cost by the available cores, which counts it twice. Adding stolen time and run-queue waits, which overlap. | The higher of the wall-clock estimate, and the CPU time on the available cores |
| What moves to the peer | All CPU time of the process. Without a timeout, a node that is busy with the log would never restart. | The reads' execution, and at most 100 µs each for their transport |
| State | A wait of 30 s after any block. One cold sample of a restarted replica would delay the second wave by that. | The highest estimate of each replica counts for 15 to 30 s, except for those of its first 5 s. A temporary replica changes the sum, so it lifts the block at once. |
| A change of the leader | Means on the leader. It restarts in the same seconds as the query nodes. | The nodes keep the means of 5 s and 30 s, and report the higher. Only the peaks are lost. |
| A restarted survivor | Waiting 5 s for its averages: a third of the 16 s that both waves may take. Its `used_cores`, which is that of its load. | It counts as 8 times slower until it reports a mean, and reports every 250 ms. `serving_cores` omits loads. Its predecessor's mean is a lower bound for 5 s. |
| The target of a temporary replica | Only nodes without a drain request. After SIGTERM for all at 55% use, no node could be first. | Those first. A waiting node only if none restarts, and its own permit then waits. |
| Saturation without a spare node | The timeout | The permit waits. The blocker names the remedies, and the leader repeats it as a warning every 10 s. A rollback does not wait, since the new release may be the cause. |

## Measurements

On one 32-core host with a load average of 45 to 115, with query nodes of one core on distinct loopback addresses. Times are event times from the leader's log.

**The four reproductions** pass with the prediction alone (one run each), and with the trial (one run each). With idle collections, the permit follows a temporary replica after 1.3 s; before, it came at once, and one run in three failed 1,533 searches.
Beside a slow peer with 14 reads/s, it follows one after 0.7 s, and no search fails; before, 900 to 1,300 did.

**SIGTERM for 12 query nodes and both coordinators,** with 6 shards, about 850 searches/s, and 15% of each node's core in use. A load takes about 0.3 s. Three alternated runs each; no run failed a search.

| | 0.7.0 | Prediction | Prediction and trial |
| --- | --- | --- | --- |
| First wave's permits, s | 0.1 to 0.2 | 0.1 to 0.2 | 1.1 to 1.2 |
| Last permit, s | 0.5 to 0.8 | 0.7 to 1.0 | 2.0 to 2.1 |
| Runs in which a temporary replica covered a node that is stopped for 85% of the time | 0 of 3 | **0 of 3** | 3 of 3 |
| The same for a node that shares its processor with five busy processes | 0 of 2 | **0 of 2** | 2 of 2 |

So the prediction costs a healthy restart one report interval, about 0.2 s. The least possible is the batch delay of 0.1 s and one load. Two further runs with the trial had their last permits at 2.6 and 3.2 s.
The CPU figures take 0.7 ms per report on this host.

## What failed

**The prediction misses a starved node whose reads are short.** In both rows above, the node had about 0.15 cores for a demand of 0.3, and the prediction was 0.35 to 0.54.

- A read of 0.3 ms usually fits into the interval in which the process runs. The lost time falls between the reads.
- The proxies avoid the node, so it asks for little CPU time and waits little: it reported 0.68 to 0.79 available cores. Time lost to SIGSTOP is in no counter at all.

The ratio of its CPU time to its waits gave the true share, about a sixth. But an idle node's waits are wake-up latency, which does not grow with its load, so that ratio would reject spare nodes and delay healthy waves.
It was not built: the trial catches a permit that the prediction wrongly allows, and nothing catches a wrong refusal.

**The first version broke rollbacks.** An earlier release refuses a request with an unknown field, here `is_rollback`. The client now repeats the request without it.

Stolen time was only that of this host, and the cgroup quota was tested only on files. The figures of the large run are inputs of `TestOnlyALastingDecreaseOfTheEstimateGrantsAPermit` and `TestSecondWaveFollowsTheFirstGoodMeanOfARestartedPeer`.

## Cost

Clients with a fixed concurrency can saturate any number of nodes, and a restart under them would fail no search ([an earlier attempt](../bugs/bug-320-permit-and-duplicate.md)). The reports look the same as under an overload, so that restart now waits for its operator.

## Pacing

`canStartLoad` and `isBusy` now use the available cores. They never delayed the recovery after a crash of all servers: the assignment is kept, and a shard without a serving replica is not paced.
After the loss of a zone, a lost replica could go to a node that serves another shard alone. Such a node now counts as busy (`TestLostReplicasAvoidTheNodesThatServeAShardAlone`). This was tested only in the planner's model.
