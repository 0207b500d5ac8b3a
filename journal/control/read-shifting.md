# Shifting the reads before a drain permit

**Problem.** In the [run with 250 million rows](../measurements/where-the-time-goes.md), a permit left a shard to a replica that had lost half of its cores, and the p99 rose to 3.3 s.
Each earlier fix had added an input to the prediction, and each large run had found one that it lacked. A node that waits for its permit still serves, so its absence can be tried out and undone.

**Decision.** A trial decides a permit. The [repaired prediction](permit-prediction.md) also decides where a trial misses reads: beside a proxy before 0.8.0, for scans that outlast its window, and in a rollback, which has none.
At first every permit needed both; [the full-size run](#at-full-size) ended that. The comparison below used patches for [the trial alone](read-shifting-alone.patch) and [the prediction alone](read-shifting-prediction-alone.patch).

## The trial

The leader names the node in the proxies' directives. Each proxy moves its reads to the other replicas within 250 ms, and reports its counts of calls every 100 ms.
The leader compares two reports of each proxy, so no clocks are compared. A query node takes no part, so it may be of any release.

| Question | Rejected, without being built | Chosen |
| --- | --- | --- |
| How to shift | Making the node a fallback address, which released proxies obey. It then gets a read only after a refusal or a stall, when the queue has seconds of work. | A new field. A released proxy ignores it, and its reads are covered by the prediction alone. |
| Who returns the reads | The leader, in steps of the share. Each step costs a report interval, in which an overload by a factor of 3 queues 200 ms. | Each proxy, for each call, while the replica is 20 ms late and has unanswered calls. The node also stays a target of hedges. |
| What is late | The replica's mean latency: it stays high for 100 ms after a stall, and includes the distance and the cost of a read. | The last call's time outside its execution, less the shortest such time and twice its execution; or a silence |
| The verdict | A queue that is never empty for 100 ms. The returned reads empty it. | Returned, refused and cancelled calls above 10%, a mean wait above 10 ms, or 90% of the cores in reads by the wall clock |
| Noise | Failing at the first bad window. A temporary replica of 4.5 GiB takes a minute. | Up to three windows of 750 ms; only one if half of the calls return. Later trials have longer windows. |

A failed trial blocks the node without reserving its shards, so that the slow replica can restart first. It orders a temporary replica, and is repeated after 2 to 32 s, or at once with another set of replicas.

## Comparison

`segue-dev bench` with the traffic of `headline`: 1,500 searches/s with its bursts and filters, writes, and new data in each run. Three shards of 150,000 rows with two replicas were on seven query nodes with one core each, one of them spare.
A shard needed 0.6 cores. All seven got SIGTERM at once, each started 4 s after its exit, and a temporary replica took about 6 s. SIGSTOP and SIGCONT slowed one replica.
Eight such clusters ran at a time on a separate 32-core machine and used 25 of its cores, so windows of up to 600 ms are noise. **None of the 48 runs failed a search or had a violation;** recall was at least 0.98.

The worst 10 s p99 in ms of three runs, and the seconds until the last permit:

| One replica | Prediction | Trial | Both |
| --- | --- | --- | --- |
| Is healthy | 298, 57, 176; 5 s | 208, 65, 34; 7 to 8 s | 313, 613, 62; **10 to 18 s** |
| Has had 2/3 of the needed time for 8 s | 210, 507, 85; 17 s | 228, 433, 55; 16 to 17 s | 358, 390, 51; 19 s, once over 25 |
| Has had 2/3 for 0.7 s | **3,961**, 90, **4,041**; 6 to 17 s | 502, 133, 97; 15 to 16 s | 293, 110, 99; 19 to 20 s, once over 25 |
| Has had 87% for 0.7 s | **5,160, 3,294, 3,657**; 5 to 6 s | 125, 66, 75; 18 to 19 s | 259, 93, 76; 18 to 20 s |
| Stalls for 30 ms, a fifth of the time | 228, 61, 153; 5 to 16 s | 177, 308, 169; 7 to 18 s | 151, 73, 410; 10 to 18 s, once over 25 |

Without either, the second row had 4,933, 3,550 and 4,061 ms. A run stopped restarting nodes after 25 s; the three that reached this were in the first round, whose host was the busiest.

The four reproductions of BUG-2301 to 2304 pass with each design (one run each, on a busy host). With idle collections the permit came after 1.6 s (prediction), 4.3 s (trial) and 2.4 s (both); beside a slow peer with few reads after 0.5, 2.5 and 1.5 s.
Those failed no search. BUG-2302's reproduction slows both replicas to less than their load, and failed 2,208, 0 and 1,601 searches at 2,160, 1,650 and 1,870 searches/s, which says nothing of the designs.

**The trial is the better design alone.** It had no window of seconds in 15 runs, and the prediction had five. It also catches [a starved node with short reads](permit-prediction.md#what-failed).
The prediction was first kept for what a trial cannot cover: released proxies, a scan that is longer than a window, a peak that ended just before it, and room for the next burst. These runs show none of those gains.
They show its cost: a healthy shard at 0.6 cores is predicted at about 80%, and two of three runs waited for a temporary replica that the trial alone did not need.

## At full size

In the [run with 250 million rows](../measurements/where-the-time-goes-in-0.8.0.md), the prediction held eight permits for 29 to 125 s. Most of their peers were predicted at 0.8 to 0.95, from the worst read time of 30 s on machines that lose cores from second to second.
A second restart of the same cluster let the trial decide alone:

| | Both | The trial alone |
| --- | --- | --- |
| Half, 90% and all of the query nodes serve, s | 23, 61, 143 | 19, 50, 108 |
| Failed trials; temporary replicas | 6; 9 | 22; 6 |
| Failed searches | 0 | 0 |
| Worst 10 s, ms | 787 | 3,041 |

These are single runs in different generations, and the machines were slower in the second. Both worst windows had a proxy without cores; in the second, the other proxies were also up to ten times slower than usual, so a share of it may be the permits'.
The decision therefore rests on the comparison above as well, in which the trial alone had no bad window. It gives up the prediction's margin of 20% for the next burst.

## Cost

The least time for a permit is the 0.1 s in which requests are collected. A trial adds 0.55 to 0.75 s with a wide margin, and 1.1 to 1.2 s otherwise, to each wave and each change of the zone.
A failed one takes up to 2.8 s. Its seconds had a p99 of 71 and 77 ms in one run, beside 21 to 34 before it, and 3,883 ms after the permit of the prediction alone.
A node without a call for 2 s waits for one exchange with the proxies. Outside a trial, a call costs the proxy three more atomic additions, which were not measured.

Restarts under checked reads and writes, with 0.7.0 as the leader, as one or both proxies, and as the query nodes, failed no request. The restart that replaces a leader of 0.7.0 can finish without any trial.

## What failed

- **The first trial took 1.1 to 1.25 s at any load.** It now passes after 250 ms of at least 100 calls, if none was missed and the replicas could do twice as much.
- **An overload of a tenth passed.** The returned reads hold the queue at 20 ms, and are fewer than 10%. One run had a window of 668 ms, probably for that reason. The mean wait shows it: 10.4 ms with 7% returned, against 0.1 to 0.8 ms on healthy replicas.
- **Two trials could fail only together,** when both replicas shifted to one temporary replica, and their backoffs were equal. A repeated trial now waits for the others on its replicas.
- **A replica that only stalls would block its peer for good** without a spare node. After the restart timeout it passes if its missed share and its execution time sum to at most 90%.
- **A trial proves only its own second.** With both designs and 87% of the needed time, one of four runs on the shared host passed its trial, and had a window of 1,606 ms two seconds later. Its log was not kept; a burst is the likely cause.
  And the first good window passes, so a replica that stalls a fifth of the time passed in two of three runs.
