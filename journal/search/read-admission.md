# The admission of reads

## Problem

On a saturated host, d58eb88 failed up to 691,833 searches in a run of `headline` ([BUG-319](../bugs/bug-319-saturated-host.md)). It reproduces on 8 cores with 1 million rows, 6 query nodes and 5,000 searches/s, which is
about the capacity. One burst of 1 s started the shedding, and it never ended: a tenth of the searches failed each second, and two thirds during the restart. The run had 601,014 retries, and the proxies went from 0.8 to 1.4 cores, and up to 2.9.

Proxies and nodes refused every read that had waited for 10 ms, once a queue had reached 500 ms. A busy host deschedules a process for longer than that, so the shedding sustained itself. Each refusal came back up to 8 times.

## Design

[docs/internals/read-path.md](../../docs/internals/read-path.md#overload) has the rules. Two targets conflict: a burst of seconds must fail no search, which needs a long queue, and a surge of 3 times the capacity must keep a p99 of 50 ms, which needs a short one.
A client that retries gains nothing from a refusal in a slight overload: the backlog only moves into its backoff, in random order and at a higher cost. So the ratio of new reads to answers selects the queue's length, and no wait does.

| Part | Reason |
| --- | --- |
| The queue is in the proxy, per collection and class. | All shards then answer the same reads, without the ranks that the nodes needed. A waiting read has cost no ranking, call or hedge timer. |
| The limit follows the nodes' queues. | No constant suits both 100 and 20,000 reads/s, and latency is no signal: [an earlier controller](overload.md) fell to its floor on a busy host while cores were idle. |
| A node reports its backlog in processor time. | A descheduled node accumulates none. Nodes of d58eb88 report nothing, so the limit rises and they shed as before; the proxy still sends them a rank. |
| A surge needs three consecutive windows. | A stall of a node, or the burst of a descheduled client, fills one or two. |
| Retries are recognized by a hash. | Otherwise they keep the ratio above 2 in a slight overload. Without the hash, 3,109 reads fail in `TestSlightOverloadAfterASurgeFailsNoRetriedRead`. |

## What failed

The simulation is that of `readqueue_simulation_test.go`. Each row is one run.

| Attempt | Result | Change |
| --- | --- | --- |
| A backlog is a node's queue that has not been empty for 100 ms of wall time. | It repeated the old fault. With nodes that run for 50 of every 200 ms, the simulated goodput was 9%. | Processor time, and a slow increase after a long wait without a backlog: 95%. |
| The proxies share the nodes by their limits alone. | In the simulation, limits of 564 and 8 had not converged after 5 s. In a cluster, p50 was 156 ms and p99 2.5 s. | One more turn per 8 waiting reads. The two queues of a cluster then stayed within a fifth of each other. |
| A window lasts until a quarter of the queue has drained. | At 10 times the capacity, the queue tripled in each window, and the goodput was 71%. | Arrivals count towards the window. |
| The wait is estimated from that of the last started read. | After a stall of 3 s, 2,978 reads were refused. | The rate of the last three windows. Their best rate admitted waits of 8.3 s, so it is the median. |
| A surge ends when the ratio falls below 2. | A proxy with a long queue took the share of one in a surge, whose ratio therefore stayed high. In a cluster, a restarted proxy refused reads for 4 s with a limit of 8. | The capacity at the surge's start counts too, and no surge starts behind long queues. |
| The limit of 8,192 reads in progress stays. | One proxy reached its share at a wait of 1.3 s, and the retries began: 30,644 searches failed in a restart. | 32,768, with a unit of 32 KiB, so large reads have the same bound. |
| Each admitted read starts. | When the capacity fell to a third under a long queue, the goodput was 62%, because the reads at the head expired while they ran. | Such a read is left to time out: over 90%. |
| A proxy is busy while it uses 90% of its processors' time. | A proxy that was both the bottleneck and descheduled never was. Its limit rose to 532, the backlog stayed in its sockets, and answers took 2.5 s. | It is busy if a read waits for 5 ms after it has got its turn. |
| One gain for the limit's increase, without the wait on the node. | The simulated p99 of a surge rose from 24 to 50 ms. | Two gains. |

## Results

All runs shared a 32-core Intel Xeon host with other work, at a load average of 40 to 200. They show collapses, and not targets.

**`overload --rows 400000 --query-cores 1 --search-rate 500 --write-rate 500`** on 6 cores, three alternated pairs. The capacity was 3,600 to 4,000 searches/s, and 1,947 in the last run of d58eb88, whose echo had a p99 of 1.9 s.

| | d58eb88 | New | Target |
| --- | --- | --- | --- |
| Goodput, of the capacity | 72%, 85%, 58% | 90%, 93%, 88% | 90% |
| Admitted p99, ms | 395, 142, 961 | 105, 71, 71 | 50 |
| Refusals from 1 s after the surge | 0, 0, 1,505 | 0, 0, 0 | 0 |
| The other collection's p99 in the surge, of its baseline | 23, 17, 177 | 10, 4.0, 5.7 | 2 |
| The same beside scans | 1.9, 3.0, 1.1 | 2.3, 1.7, 1.6 | 2 |

In the first new run, the nodes got only 1.8 of their 2 cores during the surge. An earlier run of d58eb88 with 600,000 rows had a goodput of 95% and an admitted p99 of 40 ms.

**`headline --until restarted`** with 600,000 rows, 3 shards, 6 query nodes, 2 proxies, 4,000 searches/s and 4,000 written rows/s on 5 cores, three alternated pairs. The host's load average was about 60 in the first, and 200 in the others, which ran at the same time on different cores.

| | d58eb88 | New |
| --- | --- | --- |
| Answered searches/s | 2,661, 1,101, 1,346 | 4,015, 3,363, 4,009 |
| Failed searches | 44,315, 154,848, 118,619 | 0, 24,414, 34 |
| Retries | 424,388, 785,860, 710,197 | 4,327, 206,319, 47,108 |
| Longest write stall, s | 2.8, 11.6, 9.8 | 0.9, 10.7, 8.9 |
| Worst window of the echo, s | 1.2, 22, 17 | 0.06, 3.1, 3.8 |
| Server CPU µs per answered search in the restart | 2,399, 4,229, 4,431 | 954, 1,039, 1,007 |

The new binaries also have a cheaper search, so this does not measure the admission alone. With only that changed, and in the first version, the reproduction of the first section answered every search before the restart, with waits
of up to 2.5 s. It failed 29,010 in the restart, against 101,540 in all.

**A proxy of one core as the bottleneck**, with a surge of 12,000 searches/s for 5 s, in one concurrent pair: 1,834 answers/s against 1,260, but a p50 of 99 ms against 63, a p99 of 469 ms against 141, and a write p99 of 831 ms against 179.

## Write stalls

One cause is removed, and one is open. Writes waited behind the retries of searches. In the collapse above, their p99 followed that of the load generator's own loopback echo, second by second: 0.7 s at 0.2 s, and 4 to 5 s at 2 to 3 s.
The generator has one scheduler group's share of a saturated host, needs two or three times its usual cores for the retries, and sends writes on the same connections.

| Suspect | Finding |
| --- | --- |
| The generator's mutexes | In a collapse of d58eb88, the slowest 200 writes took 2,231 ms on average: 192 before they started, 142 for the model's mutex, 1,875 in the call, and 19 after it. A stall of 17 s with a timeout of 10 s and no failed write must have spent 7 s outside the call, which was not reproduced. A write's time now ends with its response, as that of a search does. |
| Log owners at a lower priority | Open, see below. In a saturated run of the new code with a stall of 2.0 s, the proxies measured 40 of 3,529 writes above 1 s, and none above 2 s. |
| Write admission, backpressure, handovers | Not seen: the five slowest writes of that collapse were not retried. |

The second and third new runs above still stalled, and a quarter of the second's written rows failed. Both stalls began when the last old data node handed over its logs. In the third, writes took 4 to 6.5 s for five seconds,
in three of which the echo took under 40 ms, so the generator was not the cause. The log owners used 0.03 to 0.3 cores and the store 0.03 to 0.2, about their share at nice 3 on that host. These two runs also were the first with the lookup of
each unkeyed write ([BUG-111](../bugs/bug-111-unkeyed-resends.md)), which waits for the request IDs after a takeover. That lookup had [two causes of stalls](../log/write-stalls.md), which reproduce without search load.

Raising the nice value of all servers by 9 kept the echo's worst window at 0.3 s in an overload. But other work on the host then starved the servers, and writes stalled for 9.7 s. That was one run, and it is not kept.

## A bound for new reads, and deferred retries

The first design had two states: a queue of 5 s, or a surge at over twice the capacity. `overload` fell between them. Its closed loop measured 3,711 searches/s, and the nodes then answered 5,811, so the surge had 1.9 times the capacity.
It was never detected, and the admitted p99 was 2,255 ms. A long queue also hid any later surge, because an eighth of it waited on the nodes.

| Option | Result |
| --- | --- |
| A bound of 0.5 s for every attempt | Not built. An SDK has 9 attempts, so at a refusal rate of 70% it fails 4% of its reads. |
| Last in, first out, without a detector | Not built. At 1.1 times the capacity for 1 s, a tenth of the reads waits for the end of the burst instead of 100 ms, and that tenth sets the window's p99. |
| Retries may join the end of a longer queue | Not built. Once they have lengthened it, every new read is refused once, and a client without retries gets no answer. |
| New reads have a bound, and overtake the retries for 2 s | Chosen. Only the excess is refused and slow. Its own wait is longer than in one queue: 2 s plus the backlog. |
| Refuse while three windows have more arrivals than completions | The goodput of descheduled nodes fell to 87%, and the verdict is random for synchronous clients. Replaced by a cap at the length that the queue had when it reached 0.4 s, plus an eighth. |
| A surge at 1.5 times the capacity, by 4 standard deviations | At 1.8 times, the simulated p99 was 141 ms. It is 1.4 now: a wrong verdict only defers reads. |
| One more turn per 8 waiting reads | With the shorter queue, descheduled nodes lacked reads (89%). It is one per 4. |

The reads that have queued while a surge was measured are now refused too. They had cost nothing yet, and were 1 to 2% of the answers of a surge of 10 s. The refusals of one socket read share a packet; each had its own.

`overload --rows 600000 --query-cores 1 --search-rate 500 --write-rate 500 --baseline 6s` on 7 cores of a busy host:

| | Before, one run | After, two runs |
| --- | --- | --- |
| Goodput, of the closed loop's rate | 157% | 92%, 111% |
| Admitted p99, ms | 2,255 | 70, 67 |
| p99 from 1 s after the surge, ms | 1,528 | 12, 9 |
| The other collection's p99 in the surge, of its baseline | 10.5 | 6.1, 3.4 |

A slot of the proxy then took the interval of its last batch, up to 4 ms, and the other collection's reads waited in their sockets meanwhile. It now takes the shortest interval of the last 100 ms.
On those 7 cores, that changed the other collection's median from 4.6 and 3.7 ms to 3.5 and 3.4, and not its p99. The goodput was 74% and 92% there, with 80% of the cores busy.

The full `overload` with both changes, twice on an AMD EPYC host of 32 cores, met every target:

| | Runs | Target |
| --- | --- | --- |
| Goodput, of a capacity of 10,104 and 10,548 searches/s | 104%, 100% | 90% |
| Admitted p99, ms | 38, 40 | 50 |
| Refusals from 1 s after the surge | 0, 0 | 0 |
| The other collection's p99 in the surge, of its baseline | 1.69, 1.70 | 2 |
| The same beside scans | 1.42, 1.81 | 2 |

On a saturated host, `headline --until restarted` with a million rows, 6 query nodes and 4,500 searches/s on 5 cores failed no search, after 21,232 retries (one run). The deferral has a price there: the p99 of a second with refusals
was 1.2 to 3.1 s, while its median was 0.1 to 1.6 s. One queue would have a lower p99 and a higher median.

## The excess of a burst is suspended

The bound of the previous section refused reads in a burst of 1.3 times the capacity, and two tests that forbade this were replaced by weaker ones. They were not wrong, and are restored. The first 5 s of `headline` had 5,000 to 12,000 retries.

A burst of 4 s must refuse nothing, and an overload of 20 s at the same ratio must answer no read after over 0.6 s. Both start alike, so no verdict *on arrival* meets both: 6 s of work that arrives in 4 s makes some read wait for 2 s.
The verdict therefore comes later. The excess waits outside the queue, and is answered or refused once the overload has ended or lasted. A wrong guess of steep growth now refuses nothing either, so the ratio for an immediate refusal is 2 again.

Each variant ran all simulation tests with 12 to 60 seeds.

| Attempt | Result | Change |
| --- | --- | --- |
| The 9 s start with the first excess. | At 1.02 times the capacity, reads were suspended after 14 s and answered 5.8 s later. | They start with the queue's growth. |
| They start with the backlog. | A proxy that still drained an earlier burst refused reads at a random peak. | They restart when the queue has halved. |
| One more turn per 4 waiting reads, as before. | A proxy that resumed 4,000 reads put 800 on the nodes, where no order can change. The other proxy starved, and refused 65 to 3,900. | The square root. |
| No bound while reads wait for 0.2 s on the nodes. | At 10 times the capacity, answers took 9.4 s. | Dropped. |
| Suspended reads always count for the turns. | The first proxy that refused lost its share, so the other's queue stopped growing at 0.15 to 1.7 s. A decaying memory of the refused reads did not help. | They count unless the growth is steep. |
| They never count. | The starved proxy refused 21,000 reads after a burst of 8 s, in 5 of 12 seeds. | The same. |
| A surge starts at a ratio of 1.5 to 1.6. | A proxy measures the ratio of its own share. Each value refused reads at 1.5 in 10 to 18% of the seeds, or missed a surge of 1.8 in up to 35%. | 2. Steep growth keeps the answers fast without that verdict. |
| Steep growth may start behind a long queue. | That proxy gave up its share for no gain in latency. | Only below 0.2 s. |
| A surge is refused as soon as it is measured. | A loss of 80% of the capacity for 0.3 s refused 3,025 reads, and the first second of a quarter of `headline` had 310 retries. | Its excess is suspended for 0.25 s first. Alone, that made the tests with retries fail for half of the seeds or more. |
| Deferred retries do not count for the turns. | The proxy that left a surge first took the other's share, whose retries then failed. | They count. |
| Only the read limit bounds the suspended reads. | At 4 times the capacity on 4 connections, they filled all 4,096 streams of each. The clients queued everything, and 136 of 401 strong searches timed out. | An overload is sustained once a connection is three quarters full. |

The committed tests have one seed. With 40, the failing seeds are:

| Test | Before | After |
| --- | --- | --- |
| No refusal in a stall or burst | 3, with the weaker test | 0, with both; 1 in the new test of a slowdown |
| p99 of 50 ms at 1.8 times the capacity: only one proxy detects the growth, and the other keeps a queue of 0.1 s | 8 | 8 |
| No failure after retries, in an overload of seconds | 18 | 2 |
| The same in a slight overload after a surge | 6 | 3 |
| Others | 1 | 1 |

The price is the excess's own wait: up to 9 s, where one queue would give every read of a burst of 1.3 times for 8 s at most 2.4 s. A burst whose backlog stays below 0.45 s is unchanged.

One run of the full `overload` met all five targets, before the last three changes of the first table: a goodput of 106%, an admitted p99 of 37 ms, and 1.65 and 1.40 times the other collection's p99.

The small `overload` on 6 cores of a busy host cannot meet the targets. In one pair, 5ea03d1 and this design had a goodput of 102% and 97%, an admitted p99 of 73 and 71 ms, and 8.8 and 7.5 times the other collection's p99.
An earlier pair had 107% and 80% of very different capacities, at 4,025 and 4,243 answers/s.

Calls that a connection's reader has no time for now start in batches, whose refusals share a packet. With a proxy of one core at 4 times the capacity, the slowest strong search took 249 ms, against 540 ms on 5ea03d1 (one run each).
With one core fewer for the client, it had taken 9.8 s on 5ea03d1, so a saturated client probably caused the delays in the first limit below.

## A surge exceeds the usual rate

The delay of 0.25 s broke the full `overload`: three runs had an admitted p99 of 54, 79 and 103 ms, and 4.3, 8.1 and 8.5 times the other collection's p99. At 20,000 excess reads/s, about 6,000 were suspended and then refused at once.
That is the probable cause; no profile of that moment exists. A p99 of 10 s is set by its worst 100 ms.

The timer told a surge from a slowdown by waiting. But the two differ from the start: a slowdown lowers the completions, and leaves the arrivals at the rate that the queue has been answering. So a surge must also exceed twice
that *usual rate*, an average over 1 s that steep growth does not update. A slowdown of any length is now a burst, whose excess is suspended for up to 9 s. Refusals also have their own run queue, so they precede no read that has its turn.
The two changes were not timed apart.

| Full `overload`, three runs | With the timer | Without | Target |
| --- | --- | --- | --- |
| Admitted p99, ms | 54, 79, 103 | 38, 38, 33 | 50 |
| The other collection's p99 in the surge, of its baseline | 4.3, 8.1, 8.5 | 2.58, 1.84, 1.95 | 2 |

The run that **missed** had 1.9 stolen cores, and the other two have little margin. The runs were not alternated. The existing tests are unchanged. With 12 seeds, they fail 4 times without the timer and 5 times with it, in the same two tests.

Later code **misses** the targets again, for a cause that is not known. In four full or shortened runs, from 086d086a on, the other collection's p99 was 70 to 176 ms in many seconds, also in a closed loop without a surge, while the
query nodes were partly idle. Its ratio in the surge was 2.4 to 3.4, and one admitted p99 was 502 ms. 9f69917b has no such stalls.

| Suspect | Finding |
| --- | --- |
| The compact rows | They follow 086d086a. |
| Strong reads | Their p99 stayed at 11 to 14 ms. |
| The generator's own client, when a proxy renews a connection | One local run had two connections that stalled for 230 ms at about their age limit. But a new connection took at most 30 ms, and renewals were no slower than with grpc-go. Not excluded. |
| The sleeping monitor thread (aefa548e), and 32 MiB per `MADV_COLLAPSE` (37e771de) | Not excluded. A hedge should cover the stall of one node. |

The local runs had a load average of 150 to 450, which causes such stalls by itself. On a quieter host, the stalls came only with [the generator's own client](../measurements/generator-cost.md#removed), which is removed. Two runs with grpc-go had none.
Both still missed, with an admitted p99 of 296 and 2,156 ms and ratios of 5.1 and 4.1. That host has AVX-512, and the closed loop kept only 5.5 of the 8 cores busy, so it measured half of the real capacity.
The surge was then 1.5 times the capacity, and such a burst waits instead of being refused.

## A restarted proxy

In [the upgrade of 250 million rows](../measurements/250-million-rows.md), just restarted proxies had 99% of the restart's refusals. With calls of 150 ms, the default limit of 64 answers 430 reads/s, under half of a proxy's share, and a new queue has no usual rate. The guard for slow
nodes did not apply: a call also waits in the network and for a descheduled node, and the first reads to finish are the fastest. The guard now also takes the running time from Little's law.

The simulation restarts one of 8 proxies at round trips of 30 to 400 ms, with and without descheduled nodes and one slow node: 28 settings with 5 seeds. The last column is `TestSlightOverloadAfterASurgeFailsNoRetriedRead`, which needs a real surge detected on descheduled nodes.

| No surge begins while reads run for | Settings with refusals | Failing seeds |
| --- | --- | --- |
| No limit | 13 | 1 of 40 |
| 100 ms, in place of the nodes' wait | 0, in a similar set | 17 of 20 |
| 100 ms outside the nodes' queues | 0, in a similar set | 9 of 20 |
| 200 ms | 0 | 5 of 40 |
| 300 ms | 1 | 1 of 40 |
| **300 ms, or 100 ms in a queue that answers over 4 times its usual rate** | 0 | 1 of 40 |

The [next run](../measurements/250-million-rows.md#second-run) refused no read in its restart, but no proxy started while reads were slow.

## Forty seeds, and strong reads

The simulations had one seed and no strong reads ([BUG-2843](../bugs/bug-2843-simulations-pass-by-their-seed.md)). They now run seeds 1 to 40, and every 50th read is strong. A node gives both classes equal time.
No strong read was refused, but they take up to 40% of the capacity, and five tests failed: 29 seeds of the lasting overload, and 11 of the others. No bound was changed.

| Failure | Cause | Change |
| --- | --- | --- |
| Answers after 1 to 3 s at 1.02 times the capacity | A sustained overload ended at a small dip of the queue. The next excess started a new burst, and was suspended. | After 9 s, only the halving of the queue starts a new period. |
| Answers after 9 s and timeouts at 10 times the capacity | Refusals by the limit of 5 s did not count as an overload, so later excess was suspended behind that queue. Then 18,000 suspended reads gave one proxy 550 turns, and the other's queue took 10 s. | Such a refusal makes the overload sustained, and suspended reads count for the turns only up to 5 s of them. The second change alone left 9 failing seeds in a variant, and the first 18. |
| A p99 of 145 ms at 1.8 times the capacity | One proxy detected steep growth a window earlier, and gave up its share. The other's ratio fell below the threshold, and it kept a queue of 0.1 s. | The windows since the start of the growth also count together. |
| Up to 2,825 failed retries after a surge | A proxy had detected steep growth, but its reads became slow before it detected the surge. It refused its suspended reads after 9 s, too late for a retry. | Slow reads do not keep steep growth from becoming a surge. |
| One failed retry | Two reads with one slot replaced each other's hash at every attempt. | A hash has two slots. |
| 33 refusals in a restarted proxy | Its first window began when the process did, so its rate seemed to be 3 reads/s. | A window in which a read has started without a wait gives no estimate. |
| 150 ms at the start of a surge | 148 reads had started before the verdict. | No extra turns in the two windows before it. |

**What failed.** A steep proxy that had lost its share got it back by a higher limit, or by counting its suspended reads. Both made slight overloads slow, in 23 and 5 seeds. Withholding the extra turns at any ratio above 2
refused reads of a restarted proxy in 27 seeds, and in 2 of 160 once the ratio also had to exceed the usual rate: the proxy lost its share, which confirmed the suspicion. So it applies only while the limit is not lowered.

The changes were chosen on seeds 1 to 40, and the last of them on the others too. Failing seeds among 41 to 200:

| Test | Before | After |
| --- | --- | --- |
| `TestSurgeOfUnderTwiceTheCapacityKeepsItsLatency` | 19 | 3 |
| `TestSlightOverloadAfterASurgeFailsNoRetriedRead` | 23 | 2 |
| `TestStallOrBurstOfSecondsRefusesNoRead` | 3 | 2 |
| `TestProxyThatRestartsWhileCallsAreSlowRefusesNoRead` | 1 | 0 |

So **four tests still fail for other seeds.** The fourth is `TestBurstOfEightSecondsRefusesNoRead`. Of seeds 41 to 120, 6 fail (7.5%): 52 the first test, 78 and 110 the second, 67 and 98 the third, and 60 the fourth. Each proxy decides by the ratio of its own share. A verdict that the query nodes pass on to all proxies would remove that cause, and was not built.

## Both workloads, and split verdicts

An independent tester (a model) found that the change above had replaced the workload: no simulation ran without strong reads any more. Without them, `TestSurgeOfUnderTwiceTheCapacityKeepsItsLatency` fails seeds 23 and 36, with a p99 of 107 and 126 ms against 50.
Strong reads also had no latency bound below their timeout.

Each simulation now runs seeds 1 to 40 without strong reads, and again with them. To limit the CPU time, `TestGoodputHoldsWhateverTheCostTheNetworkAndTheNumberOfProxies` and `TestDescheduledNodesKeepTheGoodput` run only seeds 1 to 4 with them.
An independent tester (a model) judged that weaker, so both run all 40 again.
`TestSevereOverloadRefusesNoStrongRead` runs only with them. In four overload tests, every strong read must be answered within 250 ms. The two failing seeds are an expected failure of BUG-2835.

**Cause.** At 1.8 times the capacity, one proxy's first windows have a ratio of about 1.6 by chance. That exceeds 1.4 by four standard deviations only after about 870 arrivals. The other proxy detects steep growth first, and stops its extra turns.
The nodes' backlog lowers both limits to 8, so the first proxy runs about 90 reads and the second 9. The first thus answers as many reads as it gets, never detects the growth, and keeps about 400 reads waiting. That state is stable.

**What failed.** Four changes of `hasGrown`, and the number of runs that miss their bound. Each seed ran with both workloads. The bound is a p99 of 50 ms at 1.8 times the capacity, and a maximum of 600 ms in 11 s at 1.4 and 1.6.

| Change | 1.8 | 1.4 | 1.6 | Slowest answer at 1.4 or 1.6 |
| --- | --- | --- | --- | --- |
| None | 23 of 800 | 0 of 320 | 1 of 320 | 0.66 s |
| The ratio exceeds 1.4, and clearly 1.3 | 0 of 800 | 3 of 160 | 0 of 160 | 0.93 s |
| Also if it exceeds 1.55, and clearly 1.3 | 1 of 400 | 5 of 320 | 0 of 320 | 0.93 s |
| While reads wait on the nodes, completions count at no more than the growth's mean rate | 0 of 800 | 8 of 160 | 3 of 160 | 8.5 s |
| The same, only for windows two standard deviations above that rate | 6 of 400 | 0 of 320 | 4 of 320 | 1.7 s |

The first three fix both seeds, and the last only seed 36. But each trades a p99 of about 0.1 s at 1.8 for slower answers at a lower load, and the first three fail `TestSlightOverloadHasABoundedDelay`'s bound within seeds 1 to 40.
In the one such run that was traced, both proxies detected steep growth late, with over 200 waiting reads. One left that state and resumed its suspended reads, which were then slow, and took the other's share.
A more sensitive detection only moves the load at which the proxies disagree. **The controller is unchanged.** A verdict that the nodes pass on to all proxies remains the fix to try.

## The benchmark on a shared host

`overload --rows 600000 --query-cores 1 --search-rate 500 --write-rate 500 --baseline 6s`, three runs with the controller above, on 32 cores at a load average of 72 to 81. No search failed, and none was refused after the surge.

| | Seed 1 | Seed 2 | Seed 3 | Target |
| --- | --- | --- | --- | --- |
| Goodput, of a capacity of 5,350, 5,400 and 5,019 searches/s | 101% | 102% | **87%** | 90% |
| Admitted p99, ms | **97** | **57** | **128** | 50 |
| The other collection's p99 in the surge, of its baseline | **10.2** | 1.6 | **18.7** | 2 |
| The same beside scans | 1.3 | 1.3 | **3.1** | 2 |
| p99 of the loopback echo in the surge's seconds, ms | 8 to 27 | 0.4 to 6 | 3 to 59 | |
| Cores that the two query nodes got | 1.7 to 1.8 | 1.9 to 2.0 | 1.6 to 2.0 | |

**No run met all targets.** Two things stand in the way.

- **The host.** In the first and third runs, an echo that passes through no server took several times the other collection's whole allowance, and the nodes did not get their cores. The run with a fast echo met the other four targets.
- **The start of the surge.** The verdict takes at least 75 ms, and the reads that start before it are over 1% of the answers of 6 s. Without any host, the simulation of that capacity and duration has a p99 of 29 to 59 ms in 11 seeds.
  At the full scenario's 10,000 searches/s for 10 s, it has 21 to 37 ms. An earlier verdict would take a stall for a surge.

Three more runs had 2 million rows, 2 cores per node and stages of 10 s, at a load average of 85 to 112. They were worse: an admitted p99 of 638, 214 and 175 ms, and 40, 32 and 21 times the other collection's p99.
The echo's p99 was 10 to 252 ms, and the nodes got 2.4 to 3.3 of their 4 cores. The goodput met its target, and no search failed.

## The benchmark on an idle host

Three runs of the full `overload` on 0.8.0 (b09d740b), on a separate 32-core machine. None had a failed search, a violation or a refusal after the surge.

| | Seed 940151 | Seed 940152 | Seed 940153 | Target |
| --- | --- | --- | --- | --- |
| Goodput, of a capacity of 11,980, 11,320 and 11,800 searches/s | 105% | 107% | 104% | 90% |
| Admitted p99, ms | 36 | 40 | 36 | 50 |
| The other collection's p99 in the surge, of its baseline | **2.24** | 1.80 | 1.88 | 2 |
| The same beside scans | 1.96 | 1.41 | 1.47 | 2 |
| That p99 in the baseline, at the capacity and in the surge, ms | 3.5, 6.4, 7.8 | 4.4, 7.5, 8.0 | 4.1, 7.5, 7.6 | |
| In the surge's first second, ms | 29 | 23 | 31 | |

**Two runs met all targets, and one missed one by 0.9 ms.** The surge's p99 is about equal in all three, and the miss has the lowest baseline. Two things stand in the way.

- **Busy cores.** At the capacity, without any overload, the other collection's p99 is already 1.7 to 1.8 times its baseline. At half of the capacity, in the recovery, it was about 11 ms; the cause of that was not examined.
- **The start of the surge.** Its first second has a p99 of 23 to 31 ms, and the others 6 to 11. That is probably the time until the verdict.

A verdict that the query nodes share with all proxies was not built. It would help if one proxy missed the surge, which shows as an admitted p99 above 100 ms, and no run had that. It remains the idea for seeds 23 and 36 of the simulation.

## Limits

- A proxy that cannot even refuse as fast as reads arrive delays all of them in its sockets. With 2 processors on a saturated host, 4 times the capacity delayed strong reads by 3.3 s before the deferral, and by 6.2 s with it (one run each).
- An overload that lasts still fails searches, and its retries still cost capacity and delay writes.
- A cluster whose reads wait for over 100 ms on the nodes detects no surge, and answers after about 0.5 s.
- An equal read of another client counts as a retry, and is deferred instead of refused.
- If one proxy of several is in a surge and leaves it, the other's rate halves under its queue. At 1.9 times the capacity, 1 of 200 simulated reads timed out for that probable reason, in an earlier version.
- Compaction is not paused while reads queue. It used under a tenth of the host in the failing runs, and its budget already follows the searches' latency.

## The resulting rules

### The proxy's queues

A proxy has one queue for each collection's light reads, strong reads and scans. Each limits its running reads. The others wait, before they cost any ranking or call.

- The limit starts at 64. It rises while reads wait, and falls, to at least 8, while the query nodes report queues that never empty. It also returns to 64 while reads that have their turn wait for one of the proxy's cores.
- One more read runs for every 4 that wait, up to 4 times the square root of their number, so the proxy with the longest queue gets the largest share of the nodes. That pauses while a surge awaits its verdict.
- A read that has no replica to ask, or whose last one has been silent for 1 s, does not count.
- After a queue has been nonempty for 100 ms, its calls are hedged only if their node has been silent for 250 ms.

| Load | Effect |
| --- | --- |
| A short burst, a restart or a stall | Reads wait in the order of arrival. |
| The queue takes over 0.4 s, and grows by another eighth | Further reads are *excess*, so the others take about 0.5 s. |
| *Steep* growth: new reads arrive at clearly over 1.4 times the rate of the answers, for at least 75 ms, while the queue takes under 0.2 s | The queue is cut to half of the limit until the ratio is below 1.3. The rest is excess, and the other answers stay fast. |

Excess reads are *suspended*. They return to the queue, in the order of arrival, when it has clearly shrunk. They are refused, with all further excess, if the overload is *sustained*: the queue has grown for 9 s,
new reads arrive at clearly over twice the rate of the answers and twice the usual rate (a *surge*), the collection has half of `--max-concurrent-reads`, the queue takes over 5 s, or the connection has 3,072 calls. A read whose timeout ends before those 9 s waits in order instead.

A proxy recognizes the retry of a refused read by its query vectors or its filter. It does not count as a new read, and is *deferred* instead of refused: new reads overtake it for 2 s, or for a quarter of its timeout.
An overload of a few seconds thus delays only its excess, and fails no read of an SDK. Any read is refused if the queue takes over 5 s or 3/4 of its timeout, or at the proxy's fixed limits.

Steep growth and surges do not start if reads already wait for over 100 ms on the nodes, as slow scans do, or run for over 300 ms (100 ms in a new queue).

### A query node's queues

A node refuses a read if the reads that wait in its queue need more processor time than half of the read's timeout, or if 16,384 wait there or for the log. How long they have waited does not matter, so a node that was paused refuses nothing.
A refused read asks each other replica of the shard once. It fails if they all refuse it, are unreachable, or are silent for over 1 s.
