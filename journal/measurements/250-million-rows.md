# The upgrade of 250 million rows

## Question

Does an upgrade of 250 million 128-d rows on 60 query and 16 data machines, under the `headline` load, fail no search and no check when a query machine is
destroyed during the conversion? And does the capacity model, fitted to [10 and 101 million rows](hundred-million-rows.md), predict its costs within 30%?

One host cannot answer that. The bucket and two replicas take 440 GB before the conversion, and a search calls 30 machines, so it waits for the slowest of 30.
The runs of 101 million rows also left one question: was the stall of the writes at the start of the traffic the generator's, or the cluster's?

## The prediction

This section was committed during the first minutes of the load, before any search.

A search cost the query nodes 1,691 µs at 10 million rows in 6 shards, and 3,180 µs at 101 million in 12. A cost per shard plus a scan that grows with the square root of the rows
cannot fit both: the scan's coefficient is negative. So the cost per shard comes from a third measurement, [15 shards of 66,000 rows](../search/request-cost.md) at 2,450 µs, and the scan's exponent is fitted.

| Quantity | Model, for `n` rows in `s` shards | 250 million rows, 30 shards |
| --- | --- | --- |
| Query nodes' CPU µs per search | 160 `s` + 730 (`n` / 10 million)^0.24 | 6,400 |
| Proxies' CPU µs per search | 185 + 31 `s` | 1,100 |
| Sent by the proxies per search | 5 KB per shard | 150 KB |
| Live bytes in the bucket | 582 per row | 146 GB |
| Anonymous memory of a query node, mean | 230 bytes per row | 1.8 GiB |
| Load | 190,000 rows/s | 1,320 s |
| From the first signal until every replica serves | As for 8.4 million rows per node before | 35 s |
| Conversion | 210 MB/s of input | 700 s |

## Setup

72255493, on 117 virtual machines with 508 cores, AVX-512 and 4 GiB per core: 60 query machines of 5 cores, 16 data of 3, 6 index (later stream) and 10 proxies of 6, 20 stores of 2, 2 coordinators of 3, and 3 clients.
Caches and stores were on disks of 24 GB. 30 shards with 2 replicas put one replica of 8.3 million rows on each query node, and left no split pending. The store had no bandwidth limit, and S3's latency after the load.
Every machine wrote its free memory before the start, because a page's first write was about four times slower than its second. The commands are those of [the earlier runs](hundred-million-rows.md#procedure-on-separate-machines).

Every node got SIGTERM at once, since the machines have no remote shell for `seguectl upgrade run`. The echo has no failover, so it omitted the machine that was to be destroyed.

Two candidate client machines ran six busy loops three times during the load, and lost 0.1 to 1.2 and 0.2 to 1.0 cores. We kept the first. It lost 0.9 cores on average in the run, and the query machines lost 46 of their 300.

## Load

The four parts took 943 to 973 s: 257,000 rows/s. No row awaited an index at the end, and the last flush followed 70 s later. The last training was at 33.6 million rows. Rewrites read 0.93 times the stored bytes.

## Runs

**A trial of 45 s without writes** tested the client machine, and was the cluster's first traffic. No search failed. The p99 was 1.4 s in the first second, and under 0.25 s from the seventh. We cancelled its recall computation.
So the upgrade's traffic began with a calibrated effort and built filter indexes, unlike in the earlier runs. Its writes did not stall at the start, and the cause of the earlier stalls remains unproved.

**The upgrade is not valid: 1,212 searches failed in the restart.** It had no violation in 11,926 exact checks; 3 more timed out. 899 writes failed, 99.57% of the written rows were acknowledged, and the longest stall was 9.8 s.

| Stage | Seconds | Failed searches | Recall | Median and worst window, ms | Median and highest p99 of the echo's seconds | CPU µs per search: query, proxy | Anonymous GiB of a query node, mean and peak |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Baseline | 72 | 0 | 0.983 | 117, 928 | 111, 698 | 6,037, 1,021 | 6.5, 7.2 |
| Restart, until every replica served | 26 | 1,212 | 0.980 | 3,750, infinite | 241, 1,369 | About 10,000, 1,100 | 2.5, 7.2 |
| The rehearsal of `finalize` | 58 | 0 | | 779, 3,294 | 248, 741 | About 8,500, 1,100 | 5.1, 6.6 |
| Conversion | 277 | 0 | 0.976 | 216, 648 | 104, 510 | 7,764, 1,100 | 8.0, 10.6 |
| Of that, after the machine's loss | 24 | 0 | | 183, 298 | 70, 130 | | |
| Upgraded | 20 | 0 | 0.982 | 240, 433 | 163, 367 | 6,942, 1,082 | 9.6, 12.1 |

The echo does no work and calls 30 machines. It took as long as the baseline's searches, so these machines cannot show a window of 40 ms. Hedges added 11% to the calls.

The conversion read 144 GB at 566 MB/s, and the stores transferred 2.6 GiB/s. They had no limit, so the share of their spare bandwidth is unknown. The data machines used a quarter of their cores.

**10 million rows** then ran for 60 s on some of the same machines, in 6 shards on 12 query machines of 3 cores, without an upgrade. That run is valid, with a recall of 0.974 and a p99 of 216 ms.

## What failed

**A restarted proxy took slow calls for a surge.** Query machines that had lost 3 of 5 cores each carried a shard alone, and reads took 0.1 to 2 s. The old proxies refused 649 reads, all on one. Five of the ten new ones refused 1,200 to 34,000, from about 2 s
after their first read; two of them had their cores. One that had lost 4 of 6 cores refused up to 5,000 retries per second, and had 1,145 of the timeouts. The metrics do not name the rule that refused, but no other one can apply so soon.
[The rule has changed](../search/read-admission.md#a-restarted-proxy). Whether that proxy could have answered its reads on 2 cores is unknown.

**The lost replica took 227 s to replace, and served only when the conversion had ended.** Its new node downloads 2 parts at a time, about 70 MiB/s. The replica's 5.3 GB shared that with the conversion's outputs for both of the node's shards.
A shard's conversion now waits while one of its nodes loads a replica for the first time, unless that load has failed. By arithmetic, that gives about 100 s. The node downloads the same bytes in all, so the conversion should end no later.

**One store machine's disk stalled the writes.** Its processors waited for I/O for 8 s and then 14 s, in exactly the seconds of the stalls. Each log soon had a chunk whose key belonged to that store, and 11 PUTs took 3.4 to 8.3 s. A hedged PUT has the same key, so it cannot help.

**`finalize` forecast a conversion of 2 hours, 26 times the real one.** Its rehearsal of 15 s began at a budget of 27 MB/s, which the restart had left. The budget rises by 5% per half second, and later reached 5 GB/s. This is not fixed; the default of `upgrade rehearse` is 2 minutes for that reason.

## The model's error

| Quantity | Predicted | Measured | Error |
| --- | --- | --- | --- |
| Query nodes' CPU µs per search | 6,400 | 6,037 | +6% |
| Proxies' CPU µs per search | 1,100 | 1,021 | +8% |
| Sent by the proxies per search, KB | 150 | 155 | -3% |
| Live GB in the bucket | 146 | 146.5 | 0% |
| Anonymous GiB of a query node | 1.8 | 6.5, of which 4.4 are [optional copies](../../docs/internals/replicas.md#resident-data) | -72%; -13% without them |
| Load, s | 1,320 | 973 | +36% |
| Restart, s | 35 | 26 | +35% |
| Conversion, s | 700 | 277 | +153% |

**Wrong guesses.** The conversion's rate grew with the machines, and its time did not grow with the rows. And the first row is partly luck: the model was fitted on machines without AVX-512, and it overestimates the 10 million rows on these by 58%.

| Million rows, shards | CPU µs per search: query, proxy | Query nodes' µs per shard | Without AVX-512 |
| --- | --- | --- | --- |
| 10, 6 | 1,068, 440 | 178 | 282 |
| 101, 12 (the third run, on other machines) | 2,460, 401 | 205 | 265 |
| 250, 30 | 6,037, 1,021 | 201 | |

The growth exponent of both roles' sum is 0.48 from 10 to 250 million rows, and that of the query nodes 0.54. But it is 0.28 up to 101 million, where the shards grew, and 1.0 from there, where only their number did. A search costs about the same in every shard,
although each shard scans fewer codes. Shards split at a fixed size, so **the cost of a larger collection grows linearly,** and the goal of 0.5 needs a lower cost per shard or larger shards. The manual's model is now that constant.

## Second run

Question: with those two fixes, does the restart fail no search, and is the lost replica replaced before the conversion ends? Both were tested only in simulation. And how close is the forecast of a rehearsal of 2 minutes?

780ba0c4 with the two fixes, on new machines of the same sizes and by the same procedure. They were quieter: the query machines lost 20 to 27 of their 300 cores, and the client 0.6 to 1.7 of 8. The load took 949 s, and was indexed at its end.
The trial without writes failed no search, but needed 57,193 retries, against 972 before; its p99 was 1 to 1.9 s for 7 s. We did not find out why.

**The upgrade is valid:** no search, write or check failed, no request was retried, and 21,868 exact checks found no violation. The longest write stall was 1.9 s. **Its worst window of 5.5 s misses the target of 40 ms;** the echo's p99 in it was 93 ms.

| Stage | Seconds | Recall | Median and worst window, ms | Median and highest p99 of the echo's seconds | CPU µs per search: query, proxy | Anonymous GiB of a query node, mean and peak |
| --- | --- | --- | --- | --- | --- | --- |
| Baseline | 62 | 0.984 | 90, 117 | 52, 118 | 5,562, 958 | 8.0, 8.4 |
| Restart, until every replica served | 35 | 0.989 | 1,020, 5,533 | 85, 341 | 8,303, 992 | 6.0, 8.4 |
| Rehearsal | 137 | | 52, 91 | 49, 117 | 5,891, 936 | 6.9, 7.3 |
| Conversion | 297 | 0.987 | 70, 1,655 | 55, 1,309 | 7,062, 962 | 9.0, 13.5 |
| Of that, after the machine's loss | 24 | | 55, 66 | 51, 129 | | |
| Upgraded | 20 | 0.984 | 109, 177 | 47, 67 | 6,110, 980 | 10.5, 13.0 |

`bench` reports a conversion of 738 s, because our script lost 5 minutes before the rehearsal: `finalize --dry-run` also rehearses, and the script cancelled it every 10 s. The conversion's recall samples include that time.

- **The worst window** came while two query nodes each carried a shard alone for about 10 s, with about 4 of their 5 cores' time in reads. One had lost 2.6 cores to other tenants.
- **No proxy refused a read in the restart.** That does not prove the new rule: the machines were quieter, other changes had landed, and every proxy had run for 14 s when the reads became slow.
- **The lost replica served after 136 s,** against 227 s, and 115 s before the conversion ended. The estimate of 100 s was too low. The two delayed shards probably caused the conversion's tail, whose last 4% took 60 s; it ended 20 s later than in the first run.
  The status names the waiting node only while a worker has a free slot.

| Rehearsal of 2 minutes | Forecast | Real |
| --- | --- | --- |
| Seconds | 261 | 297, with a machine's loss |
| Stored MiB | 169,935 | 172,287 |
| Peak MiB of a data node, median | 781 | 741; each forecast is 0.91 to 1.20 times its node's |
| Peak disk MiB of a query node, median | 5,755 | 5,822 |
| Peak MiB of a query node, median | 2,873 | **4,999**; every forecast is 34 to 58% too low |
