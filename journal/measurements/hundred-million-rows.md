# The upgrade of 101 million rows

## Question

What fails first when 101 million 128-d rows are loaded, split, indexed and upgraded under the `headline` load, and how does a search's CPU time grow
from 10 million rows? One host cannot answer that: the bucket and two replicas take about 175 GB before the conversion, and twice that during it. Six shards of 101 million
rows pass `--split-rows`, so the run also has the first splits at full size. An earlier attempt with d58eb88 loaded 100 million rows and measured nothing after that.

## What `bench` needed

| Need | Choice | Rejected |
| --- | --- | --- |
| One machine's network limits the load | `--load-part`: every n-th batch, into a collection whose name has the seed and the size | Key ranges per part. The interleaved parts arrive in about the order of a single loader, so the shards and segments are those of `headline`. |
| A failed measurement must not cost the load | `--reuse-load`, which checks by two counts that the rows are complete and unwritten | Storing the model of the written rows. A write with an unknown outcome would stay unknown in every later run. |
| The machines' own noise | An echo through the proxy machines to as many query machines as a search calls | The loopback echo, which sees only the client's machine |

## Setup

Commit "Give a worker without clients every core, and merge runs during a long training", which has the search code of cb30d00. 35 virtual machines with 188 cores and 4 GiB per core: 12 query and
1 client of 8 cores, 4 data and 4 index of 6, 4 proxies of 4, and 8 stores and 2 coordinators of 2. They had AVX2 only, a tunnelled network with round trips of 2 ms, and other tenants.
6 shards, 2 replicas, synthetic rows, seed 7, 100 recall samples per stage. The store had no bandwidth limit, and S3's latency after the load. Every node got SIGTERM at once, and restarted when its drain permit
let it exit. **One run, and it is not valid: 24,620 searches failed in the restart.** It had no violation in 10,403 exact checks, and no failed write.

## Load

| | |
| --- | --- |
| Duration of the four parts | 386, 442, 493 and 497 s: 203,000 rows/s |
| Codebooks, by row count | 15,563; 1.1 million; 47 million; 81 million |
| All rows indexed and all six shards split | About 225 s after the load |
| Input rows of rewrites | 347 million, or 3.4 per row. 259 million were reassignments, which read both halves of a split shard. |
| Anonymous memory of a query node, mean and peak | 3.7 and 14.1 GiB, for up to 17 million rows |

**Wrong guess.** By arithmetic, trainings at 64 times the rows and once more at the end reassign each row at most 1.7 times, so the detection of a load seemed right. But it needed 0.8% of
growth in every 4 s. Each slow period ended the load, and a codebook from within a load is replaced at 1.5 times its rows. A load now continues at a quarter of that growth, and may pause for an eighth of its
duration. That is tested on simulated rates only. The splits began as the last reassignment did, cancelled its tasks, and made each child read its parent's segments.

Three other costs showed in profiles, and are unchanged. Each rewrite hashes all tombstones of its shard, one per loaded row: 37% of an index node's time in one profile. Nine tenths of a query node's live heap were
merged indexes, and structures for three number fields on which no search had filtered yet. And the loaders were unequal: after 3 minutes they had 15.2, 12.5, 10.0 and 5.3 million rows.

## Upgrade under the `headline` load

| Stage | Seconds | p50, p99 (ms) | Median and worst window | Median p99 of the echo's seconds | Recall | CPU µs per search: query, proxy, logs and workers |
| --- | --- | --- | --- | --- | --- | --- |
| Baseline | 60 | 16, 173 | 113, 329 | 37 | 0.973 | 3,554, 559, 167 |
| Restart | 42 | 386, infinite | | 144 | 0.974 | 3,579, 606, 165 |
| Conversion | 262 | 15, 131 | 66, 321 | 48 | 0.967 | 3,690, 507, 428 |
| Upgraded | 20 | 13, 97 | 40, 123 | 24 | 0.977 | 3,126, 501, 111 |

The echo does no work, and had about the latency of the searches, so outside the restart these machines cannot show a window of 40 ms. The last query node served again about 88 s after the first signal.
The conversion stage includes that wait, during which `finalize` was refused; I first mistook it for a slow start of the throttle. Conversion then moved 300 MiB/s of input. Proxies sent 46 KB per search, in 12 calls.

Before that, the same machines held 10 million rows. The hypervisor withheld 3 to 4 of the client's 8 cores, the echo's p99 was 6.9 s, and writes stalled for 27 s, so that run is not valid either,
and its client was replaced. In its 9 steadiest seconds, query nodes took 1,691 µs per search and proxies 369. That suggests a growth exponent of about 0.3, on a weak base.

## What failed

One query machine lost 2.4 to 3.1 of its 8 cores to other tenants. The proxies had moved about 70% of its shards' reads to its peer, and no search failed. Then the leader gave that peer a permit: its
model spread a shard's CPU time evenly over the replicas, and divided it by the nominal cores. The slow node alone answered 4,000 to 6,000 of 9,000 searches/s for 15 s, until the peer had loaded.
The permit now accounts for a replica's slowdown. That has not run on separate machines.

A restarted node loads on one core: 15 to 45 s for 17 million rows, of which the merged index takes a third, scalar indexes a third to a half, and ordered codes and the verification of files the rest.

## Second run

Question: does the restart now fail no search, with permits that account for a slow replica and a load on several cores, and is a load of this size recognized as one? Both fixes were tested only in simulation.

Commit "Record the downgrade's runs under faults", on new machines of the same sizes, with AVX-512. **This run is not valid either: 57,901 searches failed, and writes stalled for 50 s.** It had no violation in 11,525 exact checks, and a recall
of at least 0.960. The hypervisor withheld 4 to 6 of the client's 8 cores throughout, and the echo's worst window was 2 s, so its latencies say little: the worst window was 8 s.

| | First run | Second run |
| --- | --- | --- |
| Duration of the four parts | 386 to 497 s | 465 to 499 s |
| Codebooks, by row count | 15,563; 1.1, 47 and 81 million | 5,158; 0.4, 25 and 101 million |
| Input rows of rewrites, per row | 3.4 | 4.4 |
| All rows indexed after the load | 225 s | 470 s |
| Failed searches at the start of the traffic | 0 | 57,838 |
| Failed searches in the restart, and in the conversion | 24,620; 0 | 61; 2 |
| From the signal until `finalize` was accepted | 87 s | 35 s |
| Conversion stage | 262 s | 337 s |

The restart improved, but the run does not show that it fails no search. It found four more problems:

- **The start of the traffic overloads the cluster.** Before audits have lowered the effort from 8, query nodes used 6 to 7.7 of their 8 cores, against 2 to 3 later. For 22 s almost no search was answered in time, although the nodes were
  nearly idle after 12 s. The starved client probably prolonged that; the logs cannot separate the two.
- **A training has no hedge.** The last one began on a machine that lost 3.7 of 6 cores, and was still reading its sample after 2 minutes. We killed that index node, and another finished it in about 2 minutes.
- **A load still rewrites each row more than twice.** The load was recognized as one, but the last training came after the splits, and rewrote every row again.
- **Ejection alternates among proxies on a noisy network.** The leader ejected a proxy 15 times in the first minute, three of the four in turn. [The rule has changed since](../control/slow-machines.md#several-noisy-machines).

Next time, check the client's stolen cores before the traffic starts, and replace that machine.

## Procedure on separate machines

Start the services and the servers. All `bench` commands need the same `--seed` and rows.

```sh
rows="--endpoint HOST:PORT --seed 7 --rows 101000000 --timeout 1h"
segue-dev bench $rows --load-part 1/4    # and 2/4 to 4/4, each on another machine
segue-dev serve-echo --listen HOST:PORT                                   # on each query machine
segue-dev serve-echo --listen HOST:PORT --backends HOST:PORT,... --fan-out 6    # on each proxy machine
segue-dev bench $rows --reuse-load --recall-samples 150 --echo HOST:PORT,... --watch-upgrade
```

`--reuse-load` refuses rows that lack a part or that a run has changed, so only runs with `--write-rate 0` can be repeated. It keeps the collections.
`--echo` names the echo servers of the proxy machines. Each answers after `--fan-out` query machines have, which gives the latency of a search that does no work.
`bench` does not measure the CPU time of remote servers; read `process_cpu_seconds_total` from their metrics.

## Third run

Question: does the run pass, with a load whose rewrites are linear, a hedged training, a steadier ejection, a faster first proof of the effort, and a client machine that has its cores? The first three were tested only in simulation.

Commit "State the question of the third upgrade of 101 million rows", on new machines of the same sizes, with AVX-512. **Not valid: 117,233 searches failed.** It had no violation in 10,404 exact checks, no failed write, and a recall of at least 0.966.
The client kept its cores. The query machines lost 18 of their 96 on average, and up to 5 of 8 each.

| | |
| --- | --- |
| Duration of the four parts | 523 to 552 s |
| Last training | At 33.6 million rows, sized for 134 million |
| Input of all rewrites | 77 GiB, or 1.4 times the stored bytes |
| All rows indexed after the load | Within 35 s |
| Failed searches in the first 35 s of the traffic | 86,717 |
| Failed searches in the restart of 47 s, and in the conversion of 246 s | About 30,000; under 700, all in its first 15 s |

| Stage | Median window, ms | Median p99 of the echo's seconds | CPU µs per search: query, proxy | Sent by the proxies, KB per search |
| --- | --- | --- | --- | --- |
| The last 34 s of the baseline | 116 | 67 | 2,460, 401 | 31 |
| Conversion | 155 | 78 | 3,069, 420 | 31 |
| Upgraded | 91 | 56 | 2,271, 354 | 31 |

The load now meets its goals. The effort was 5 when we first looked, 20 s into the traffic. The failures had other causes:

- **The traffic began during the six splits.** After 30 s, the routing switched to children that had one serving replica, although their parent had two. Three nodes then served nothing for up to 30 s, and one replica took
  their reads. That timeout now grows with the parent's size.
- **The first filter on a field built its indexes on one core per node,** for 17 million rows, while 30% of the searches needed them. That build now has the concurrency of a first load.
- **In the restart, one replica could not carry a shard.** It needed about 5 cores. One machine that had lost none when its peer got a permit lost 3.5 of 8 a few seconds later. No permit can foresee that; this cluster has too little slack for such machines.

## Fourth run

Question: with those two fixes, does the upgrade fail no search if the traffic starts after the splits, and 24 query machines leave one replica of a shard enough cores despite other tenants?

Commit "State the question of the fourth upgrade of 101 million rows", with 24 query machines of 8 cores and proxies of 6, without AVX-512. We started the traffic by hand 105 s after the load, when the 12 shards had spread over all nodes.
**No search or write failed, but the run is not valid: writes stalled for 40.8 s.** It had no violation in 9,907 exact checks. The lowest recall was 0.963, and 0.959 without filters.

| Stage | Seconds | p50, p99 (ms) | Median and worst window | Median p99 of the echo's seconds |
| --- | --- | --- | --- | --- |
| Baseline | 61 | 28, 2,893 | 1,597, 6,621 | 57 |
| Restart | 10 | 29, 1,264 | 65, 1,258 | 115 |
| Conversion | 281 | 14, 61 | 39, 1,258 | 49 |
| Upgraded | 20 | 13, 32 | 33, 37 | 23 |

The client machine lost 4 to 5 of its 8 cores from 6 s after the start of the traffic. The echo, which does no work, then took up to 6.8 s, while the query nodes used under 80 of their 192 cores. The stall is probably the generator's
own, as in the second run; we did not prove that. It had lost no core in a test of 3 s before the load, so such a test is not enough. The generator needs two machines, or fewer cores.

The effort was 5 within 3 s. The leader ejected no node. With 12 shards on separate nodes, a search cost 3,180 µs on the query nodes and 554 on the proxies late in the baseline, and the proxies sent 60 KB for it.
