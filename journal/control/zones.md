# Zones, and the pace of recovery

**Problem.** Placement knew no failure domain, so the loss of two machines could take both replicas of a shard, and every search then failed until one had loaded elsewhere.
After any loss, the survivors also loaded all missing replicas at once, beside twice their searches.

## Which node gets a replica

| Option | Result |
| --- | --- |
| Distinct zones as a constraint | Rejected by reasoning. With one zone lost, or during the restart that sets `--zone`, one node would be the only legal target of every shard. |
| The zone with the fewest replicas, without a bound | The same for a zone with one node: in a model of 9 + 1 nodes, it would get all 50 shards instead of its share of 10. |
| The same, but only for nodes below 1.5 times the mean load | Chosen. That node gets 15. Zones of 2 + 1 nodes still spread fully, and `status` names the shards that remain in one zone. |

Nodes are interleaved by zone, so that ties fill the zones evenly and a new collection needs no move. Moves for zones wait until every query node has one.

The balancer paired each source with the least loaded node alone. With zones, that node can be illegal for every shard, which would stop all balancing. A source now tries the least loaded node of each zone.

**Wrong guesses.** A first version skipped the targets that were loading. The property test then found restarts that moved data: with the least loaded node skipped, the next one could take a shard, which the stable state never tried.
Such a target now keeps its turn and starts no move. Ranking every node for every replica made the first plan of 16,000 replicas on 1,000 nodes take 265 ms instead of 49. With a test of the load before the rank, it takes 31 ms.

`status` first counted a replica from its node's report. The proxies still had it as a fallback address for a moment, and a test hid that with a wait of 1 s. A replica now counts once every proxy has applied a route to it.

## Restarts

Query nodes get permits in one zone at a time. That costs waves: three instead of two, for two replicas in three zones. With two replicas, the loss of a second zone during a wave still stops the shards that the two share.

## The pace

A replica of a shard that another node serves waits until its target loads less than 64 MiB for each spare core, or nothing. The 64 MiB are a guess, and were not tuned.

| Option | Result |
| --- | --- |
| Give the replica to any node with capacity | Rejected. An empty replacement node would take one replica, the busy survivors the rest, and those would move again. |
| Wait for the best target, and count the weight at once | Chosen. The assignment is that of the unpaced plan. |
| No load on a node without spare cores | Rejected. A lasting overload would keep the shard on one replica for ever. |

The pace has no effect in `headline`'s cluster, where a node has one replica. Only the planner's tests show it.

## Results

One run of each, with `--warmup 5s --baseline 10s`, on a 32-core AMD EPYC virtual machine without AVX-512. Neither had a violation or a failed search, and both miss their 40 ms.

| | `zone` | `failure` |
| --- | --- | --- |
| Baseline p99, ms | 32 | 14 |
| Worst window p99, ms | 339, and 319 from 10 s after the loss | 249 |
| In the worst window: the echo's p99, ms; stolen cores | 47; 4.2 | 32; 0.4 |
| Longest write stall, s | 5.7 | 1.9, and one write with an unknown outcome when its proxy was killed |
| From the loss until every shard had its replicas, s | 36 | 33 |
| Server CPU µs per search in the baseline | 1,793 | 1,513 |

The echo shows a saturated host in both windows. That of `failure` began 26 s after the recovery had ended, so the loads did not cause it. In `zone`, the seconds around the end of the loads had a p99 of 100 to 400 ms.
With a tenth of the rows or fewer, and at most 1,000 searches/s, one run of `zone` had a recovered window of 25 ms and a write stall of 3.6 s, and one of `failure` had 13 ms and 1.9 s.

`retrain` was run only on smaller clusters, on a busy host. With 2 million rows in one shard and 1,500 searches/s, no search failed, and the reassignment's p99 was 26 ms.
The query nodes used 1,150 µs per search meanwhile, against 630 afterwards, so a new codebook needs nearly twice their cores.

`verify` passed 30 of 30 fresh seeds with zone loss and delays among its faults.

A zone that is silent, and not killed, was tried once: SIGSTOP for the leader's zone of 18 processes, at 1,000 searches/s. No search failed. Those on the stopped proxy waited 2 s for the balancer, and the longest write took 4.8 s.

## The write stall

The longest write of `zone` took 5.1 to 6.1 s. One small run on a busy host divided as follows:

| Part | Time | Change |
| --- | --- | --- |
| The standby revokes the leader's lease | About 1.3 s | None. A refused connection would show a killed process sooner, but not a lost zone. |
| The new leader loads the catalog | 0.4 s | None |
| It waits until no node has connected for 400 ms | 0.45 s | That period now counts from each stream's arrival, so it overlaps the load. 0.1 s remain. |
| The takeover: fence, validation and the previous lease | 1.3 and 2.1 s | If the previous owner is down, the ownership key changes directly after the fence, so the lease expires during the validation. |
| Refusals, and the clients' backoff | About 2 s | A proxy sheds no write of a collection while one of its logs has no owner. Its memory limit still applies. |

**Wrong guess.** We looked for the time in the takeover. The logs accepted writes after 4.1 s. But after 2.8 s the two remaining proxies had taken the waiting writes for an overload. They refused 5,126 attempts, also after the takeover, since each late completion lowered
their limit, and an SDK's sixth retry comes after 3.6 s.

With all three changes, one run on a host with a load of 90 had 21 retries, and no failed write. The log was active after 3.1 s, and the longest write took 4.3 s; the backlog took the rest. The changes were not measured separately.
One full-size run on a quiet host had no failed write, and still missed both targets: the longest write took 4.7 s, and the recovered window 52 ms.

The early write of the key counts only if a read after the validation still finds it, because the validation can lead to another etcd.

### A crashed leader

A trace of each write in a small `zone` (300,000 rows, the full write rate) divided its 4.8 s as follows.

| Part | Seconds |
| --- | --- |
| The standby finds the leader's lease silent | 1.1 |
| It loads the catalog, and assigns the logs | 0.5 |
| The takeover | 1.5 |
| The backlog of ordinary writes, with their conflicts | 0.8 |
| Instead, for 10 resends from the killed proxy: the wait for a delivery notice, and a strong read | 1.7 |

A standby whose stream to the leader breaks now probes that port, and revokes the lease if it is refused. The probe [was rejected](control-plane-scale.md#the-leader-and-a-log-owner-fail-together) because two separated coordinators would depose each other in turn.
That needs a working stream each time, which the deposed one does not get. A silent machine still costs the 1.1 s.

| Three alternated pairs, at a host load of 170 to 260 | Before | After |
| --- | --- | --- |
| Longest write stall, s | 5.3, 5.1, 5.2 | 3.9, 4.8, 4.5 |
| Write p99, s | 4.2, 4.0, 4.0 | 2.3, 3.2, 3.2 |

**The unknown outcomes** are those resends. Their first attempt is logged, and another client has since overwritten one of their hot keys. A new call with the same rows would have to undo that write, and a resend must not, so only a key tells them apart.

| Not built | Reason |
| --- | --- |
| The resend checks its rows before it waits for the notice | It would save 1 s and some of those errors. But success at that read needs another fence against abandoned attempts than the append that follows it now. |
| The new leader probes the bucket while it waits for reports | It saves 0.1 s, and a takeover would rely on an older probe. |

## A zone that only its clients reach

An independent tester (a model) cut a zone off from the other nodes. Its proxy failed `/readyz`, but kept the calls in progress: each search ran into its timeout of 10 s, and a write hung for 25 s. A killed proxy failed no call.

A proxy that has reached neither a log owner nor etcd for 1 s more than `--drain-delay` now closes its gRPC connections, once. A GOAWAY would move only the later calls, and a refusal could be repeated on the same connection. REST requests still wait, since their clients repeat nothing.

In one run of that test afterwards, no call failed, and the longest search and write took 5 s.
