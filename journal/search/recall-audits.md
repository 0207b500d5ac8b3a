# Recall audits select the search effort

**Problem.** No fixed [effort](search-effort.md) is right. The default of 8 reaches 0.95 on every known shape, but an unfiltered search of `headline` then takes 1.75 times the CPU time
of effort 5. And on an unknown shape nothing showed whether 8 suffices ([BUG-794](../bugs/bug-794-recall-of-loose-groups.md)).

**Decision.** Proxies audit live queries against a reference. The leader combines the audits, and publishes the lowest proved effort of each class. [docs/internals/recall.md](../../docs/internals/recall.md) has the rules.

All runs below are single runs on a shared 32-core Intel Xeon virtual machine, at load averages of 30 to 100. Times on query nodes are elapsed times, so they include preemption.
The *quarter* is `bench --scenario headline --proxies 1 --connections 4 --search-rate 2250 --write-rate 6250 --query-cores 5 --seed 771300`.

## Why the first controller failed on a cluster

A prototype, never committed, started at effort 5 and raised it from a window of audits. A replay of recorded searches predicted 3% for its audits. In `headline` it failed
110,065, 70,622 and 0 searches, at 1.3 to 2.2 times the CPU time of a3fa6a5. We traced each of its audits in the quarter, without an upgrade:

| | Replay | Cluster |
| --- | --- | --- |
| Loss of unfiltered searches at effort 5 | 0.024 | 0.037, against a limit of 0.045 |
| Time of an audit | | 29 ms unfiltered, 19 ms filtered; a scan of all codes took 66 ms |
| Audits that were urgent, and so charged an eighth of their time | | 80% of the unfiltered ones |
| Mean unfiltered effort in the first four periods of 5 s | | 6.8, 5.9, 5.4, 5.0 |

The guess of too many classes was wrong: the 10 selectivities have one filter structure, so there are two busy classes. The cause is that the replay's index was quiet. Under writes the
class is near the limit, so its proof is slow. Each proxy had to find that proof alone, at the start and again after its restart, with effort 8 and eight times the audit budget meanwhile.
The second pass was off, and this run failed no search. That the same start-up cost tipped the full `headline` into [BUG-319](../bugs/bug-319-saturated-host.md)'s retries is an inference; we did not trace a full run.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| The test | A normal bound would need about 40 audits at a loss of 0.022, but then accepts 5% of queries that lose everything in 12% of its attempts (both computed). A betting bound needs about 140, and holds for any distribution and any stopping time. | The betting bound. Its only inputs are the target and the confidence. |
| Expiry | The prototype's window of 512 audits diluted a shift. | A second betting test that restarts at 0, so only recent losses count. |
| The reference | `ReferenceEffort` for each audit took 24 ms against 2.7 ms for a search, and 340 ms against 5 ms on a saturated host, where only 62 audits finished in a minute. Effort 11 took 18 ms, and effort 10 took 13 ms. Effort 10 missed 0.0009 of the hits of higher efforts. | Effort 10, and the full reference for one audit in 32, or for all while it finds more. |
| The budget | One budget with a discount for urgent audits lets a settled class use up the credit of an urgent one. | Each busy class earns its own credit, in proportion to what a lower effort could save. |
| Audits during a backlog | With none, a cluster that cannot afford effort 8 would never leave it. | Only busy, unsettled classes continue. |
| A class by the query's distance from its nearest centroid | It does not separate hard queries ([search-effort.md](search-effort.md)). | The query nodes raise the effort of a hard query themselves. Audits measure the result. |
| Low rates | A lower effort would save almost nothing, and each change can disturb pages. | Only busy classes can go below the default. |
| Storing the calibration | It would save seconds of a higher effort after a stop of the whole cluster, and add an object. | Not stored. Proxies pass it to the next leader. |

Audits cannot protect the first 300 queries after a shift at 2,000 searches/s: those take 150 ms, in which at most a few are audited. That is left to the query nodes.

Two faults were found on the way. The time of a strong search includes its wait for a read index, so strong searches earned one audit in 7; a class now also needs a number of searches per audit.
And the fast calls of audits lowered the hedge delay of scans, whose class they share; they are no longer counted there.

## Audits under overload

In one of two full runs of `headline` on a 32-core AMD EPYC, the cluster stayed overloaded for 80 s at a recall of 0.992, which is that of effort 8. We had no trace of that run.
Reading the code showed three ways in which overload slowed the audits that should have ended it:

1. A proxy ran one audit at a time, and an audit is at least two searches in sequence. Each of those takes several time slices on a node, and waits after each. At 250 ms per audit, a simulated
   proxy finished 39 audits in 10 s although it had credit for 500. A class that is not settled now runs up to 16 at once.
2. `execution_us` included those waits. The short searches that earn the credit rarely have one, so only the audits became more expensive. It now excludes them.
3. A class that had settled above effort 5 had no audit during a backlog, so it could never leave it. It now keeps its 2%.

In one full run with these changes, the query nodes started at 25 cores with a p99 of 720 ms, and had 16 cores and 33 ms after 4 s. No search failed.
The run also had [cheaper hard queries](hard-queries.md), resident files and ordered codes, so it does not show these changes' own gain.

## Results

The quarter with one proxy; four proxies would audit four times as fast. No search failed in the last two runs.

| Run | Unfiltered: seconds until effort 7, 6, 5 | Filtered | Unfiltered loss at 5, 6, 7, 8 | Recall by `bench` | Server CPU µs per search |
| --- | --- | --- | --- | --- | --- |
| The full reference for each audit, with the second pass and the former admission, at a load average of 99 | Never | Never | | 0.993 | 12,565, and 62,712 failed searches |
| Generation 2, 60 s | 3.9, 5.4, 12.3 | 5.5, 5.6, 7.4 | 0.034, 0.020, 0.013, 0.008 | 0.975 | 2,683 |
| Generation 1 for 30 s, the restart, and 40 s of the conversion | 3.3, 4.4, 12.6 | 5.8, 6.2, 11.5 | 0.029, 0.020, 0.012, 0.008 | 0.979, 0.974, 0.983 | 2,571, 3,144, 2,262 |

In the last run, both classes kept effort 5 through the restart of the proxy and the coordinators. Audits took 0.9 cores of query node time for the first 10 s, 0.4 for the next 5 s, and then
0.06 to 0.23, with a mean of 0.11. That is elapsed time, so it is an upper bound; the query nodes used 4 to 5 cores. The prototype's run had 2,439 µs per search, on a quieter host.
These CPU times are not comparable between runs.

At a loss of 0.034, chance refutes effort 5 about once in 1,200 audits (computed), and the class then has effort 6 for some seconds. Neither run had that.

Shifts, with a million 128-d rows in 5,000 groups of deviation 0.75, at 1,300 to 2,000 searches/s. 16,000 queries inside the groups earned effort 5. Then 5% of 6,000 queries were outside the groups, and then all.
Recall is against `exact`, for 300 queries each.

| Shards, decay | First queries | Last easy queries | The hard 5% | First after the shift | After 3,000 | After 11,700 |
| --- | --- | --- | --- | --- | --- | --- |
| 6, 0.3 | 0.998 | 0.995 | 0.970 | 0.970 | 0.967 | 0.967 |
| 1, 0.4 | 0.995 | 0.982 | 0.970 | 0.974 | 0.978 | 0.973 |

The effort stayed at 5, so the query nodes alone kept that recall. The status lagged: it still showed 0.99 after 8 s, because it averages about 500 audits.
No known shape makes audits raise an effort on a cluster, so only the seeded tests of `internal/search/recall` cover that.

## The weights of the measured recall

Each audit had the weight of the searches since the previous one. That number follows the previous audit's cost, so a few audits had most of the weight. A cluster at a recall of 0.980 reported 0.996 for 30 s,
and a new leader once reported 0.880 at 0.974. The searches now weight only the mean of each class and effort. The decisions never used these weights.

## Refutations by chance

**Problem.** A quiet run of `headline` on 5ea03d12 had a p99 of 6 ms, except from 72 to 110 s. The query nodes then used 12 to 15 cores instead of 8, and one burst saturated the host: a worst window of 44 ms.
a3fa6a5 used up to 11 cores in those seconds of the same seed. We first blamed the conversion. That run recorded no effort, so the cause below is an inference; `bench` now records it.

A trace of the same seed at a third of the rate had 1,089 unfiltered audits, with a mean loss of 0.030 at effort 5, and about 0.035 while the hot region was in those seconds. We replayed its losses, weighted to several means,
through the controller at the full rate: 100 runs of 200 s per cell.

| Threshold of a refutation | Runs that raise the effort at a loss of 0.030, 0.035, 0.040 | Their time above effort 5 at 0.040 | Served loss if effort 5 loses 0.05, 0.06 | Searches until a raise at a loss of 0.1, 0.15 |
| --- | --- | --- | --- | --- |
| 3, that of a proof | 13%, 36%, 85% | 23% | 0.033, 0.038 | 5,389, 3,166 |
| 4.5 | 0%, 3%, 15% | 3% | 0.036, 0.039 | 6,047, 3,561 |
| **6** | 0%, 0%, 0% | 0% | 0.040, 0.039 | 6,695, 3,956 |
| 6, with urgent audits only from 3 instead of 1.5 | 0%, 0%, 0% | 0% | 0.041, 0.040 | 10,139, 6,140 |

Twice the evidence delays a true refutation by only a quarter, because all further audits are urgent ones. The mistake was to give a test that restarts for ever the threshold of a single test. Its rate of errors was even computed above, and judged harmless.

## The first proof

In that trace, a new class kept effort 8 for 3 s, although the 100 audits that ended it cost under 2 CPU seconds. With a budget of 1/8, each second of audits buys 8 s of searches at 2.6 times their later cost.
A class without any decision now gets 1/2 for its first 512 audits at a proxy. In `TestFirstProofTakesFewSearchesAndItsBudgetEnds`, 160 audits then take under 1,500 searches, against 5,120 by the former budget.

That still left 2 s at 2.5 times the load after each new codebook, in a small `retrain`. On a host that is sized for effort 5, they are its worst window. We first rejected keeping the efforts, because a proof on a collection's
first thousand rows would then hold for its first hundred million. A class now outlasts a codebook whose list count is between the same powers of two. The audits continue, as under drift. The gain was not timed by itself.

## Many rare classes

`shop` has about a hundred classes, from 5 limits and 20 filter structures. Few have 20 searches/s at a proxy, so a small run stayed at effort 8, with a recall of 0.999 and 1.3 to 1.8 times the cost of effort 5.

| Option | Result |
| --- | --- |
| A class is busy if its field is, and finds its own proof | By calculation 80,000 searches at half as much load again, or 320,000 at an eighth. |
| Every class has the effort of the field | A hard minority would stay below the target. |
| **Busy by the field, and an eighth of the evidence once the field's audits together have proved the effort** | Chosen: 9 audits without a loss. Only a class's first attempt gets that, because repeated attempts would keep a hard class at an insufficient effort for much of the time. |

A class that is accepted wrongly is exposed like one after a shift of its queries. Only seeded tests covered this, and the next section reverses it.

## Restoring the promise

Both changes above had weakened a promise. A refutation took a quarter more searches, and a class could get effort 5 without 95% confidence of its own.

**Each class needs its own proof again.** No test can be shorter: 69 audits without a loss are the least that exclude 4.5% of queries which lose every hit. A rare class is still busy by its field, and audits at 12.5%.
So a new shop keeps effort 8 for about 4,000 searches of each class (computed).

**A settled class audits at the urgent rate while its last audit has exceeded the loss of 0.045.** A rate that depends only on earlier audits keeps both tests valid. The rule is local to the proxy, so it has no
report's delay, and it has no memory, so it works with any number of proxies. Mean searches until the effort rises, for 200 seeds with independent losses and audits that cost 8 searches:

| Rule | Loss 0.07 | 0.1 | 0.15 | Audits in 100,000 searches at 0.033 |
| --- | --- | --- | --- | --- |
| Threshold 3, which errs by chance | 11,579 | 4,190 | 2,048 | 251 |
| Threshold 6 | 15,255 | 5,369 | 2,638 | 252 |
| **Threshold 6, and urgent after a high loss** | 11,316 | 3,653 | 1,594 | 331 |

The price is 2.6% of the nodes' time instead of 2% near the limit. A lower threshold of doubt at the leader was rejected by calculation: each crossing would cost a report's interval of urgent audits.

**An exact answer is not repeated.** The nodes now report it, so an audit starts when its search ends. At effort 5 it counts as an audit without a loss. At a higher effort it is skipped, because effort 5 might probe lists.

**Two costs of many classes were bounded with it.** Both come from reading the code, and only seeded tests show their effect.

- An audit is charged afterwards, and a class's first one has the full reference. So a new `shop` ran 400 of those within seconds. A rare class now also needs credit in its field's account.
- One missed hit made the next 32 references full ones, also among 200 hits. Their number is now proportional to the missed share, and unchanged for 10 hits.

## The recall does not rest on the stopping rule's constants

Those were [fitted to data sets](distinct-lists.md#method). We changed them, and ran the controller against real searches of 60,000 rows: 3,000 audits of 120 queries after the first 100. Each cell is the true recall with audits, and at a fixed effort 5.

| The rule | Queries like the rows | Unlike them | Outside loose groups |
| --- | --- | --- | --- |
| Unchanged | 0.998, 0.998 | 0.991, 0.991 | 0.990, 0.990 |
| An eighth of the confidence | 0.991, 0.991 | 0.981, 0.981 | 0.970, 0.970 |
| A 64th of it | 0.979, 0.979 | 0.954, 0.930 | 0.958, 0.945 |
| No raise for hard queries | 0.997, 0.997 | 0.991, 0.991 | 0.990, 0.990 |
| No factors for distinct lists and random ranks | 0.996, 0.996 | 0.991, 0.991 | 0.983, 0.983 |
| An eighth, both removals, and half of the first round | 0.969, 0.969 | 0.954, 0.894 | 0.954, 0.942 |
| No rule: a fixed number of lists, which two efforts double | 0.964, 0.783 | 0.960, 0.821 | 0.960, 0.832 |

The last row is `TestAuditsReachTheTargetWithoutTheStoppingRule`. So the constants set the cost, and the audits the recall. That holds while some effort up to 12 suffices, and once audits have seen the queries:
the first searches after a start or a shift still depend on the constants.

## The resulting rules

[The sampling](audit-sampling.md) has since replaced the credit of a class, and [an effort falls only with a write](offset-pages.md#the-effort).

### An audit

1. A proxy copies one query vector and its filter. The client's search does not wait.
2. It searches the copy for a *reference*, at 2 efforts above the default or the class's effort, whichever is higher.
3. It searches the copy at effort 5, 6 and so on, until no hit of the reference is missing. The missing share is the *loss* of that effort. At least 10 hits are compared.

One audit in 32 has a full reference, which reads 8 times the lists of a default search, and at least 2 million codes. If that finds a row which the usual reference
misses, the next 32 audits have it too, or fewer with more than 10 hits. No reference scans a large collection whole.

### Decisions

An effort may have a mean loss of 0.045, which leaves 0.005 for the rows that the reference misses. Two sequential tests run for each effort of a class:

| Decision | Evidence | Typical number of audits |
| --- | --- | --- |
| Proof: the effort may be used | 95% confidence, for any distribution of the losses | 69 without a loss, 160 at a loss of 0.025, 400 at 0.035 |
| Refutation: the class moves to the next effort | Recent losses, which earlier audits do not dilute | 40 at a loss of 0.1, 13 at 0.2 |

Efforts from 8 up need no proof until they are refuted. Only a *busy* class, with 20 searches per second at a proxy, can earn a lower one.

The leading coordinator combines the audits of all proxies, and sends them one *calibration*: the effort of each class. Its version rises with each change.
A restarted proxy has it before it serves, and a new leader learns it from the proxies. It is not stored, so every class has the default after a stop of the whole cluster.
Without a leader, or under one of d58eb88, each proxy continues the calibration with its own audits.

### Cost

A proxy runs one audit at a time, or up to 16 for the classes of the second row. A failed audit keeps its turn for another 250 ms.
Query node time excludes the time in queues, so a backlog does not slow the audits.

| Class | Query node time for its audits | While reads queue at the proxy |
| --- | --- | --- |
| Busy, and settled | 2% of the time of its searches | The same above effort 5, otherwise none |
| Busy, and in doubt, after an audit with a loss above 0.045, or within 512 audits of a change that left it above effort 5 | 12.5% of that time | The same, because a lower effort can end the queue |
| Busy, and without a decision, for its first 512 audits | 50% of that time | The same |
| All others together | 2% of a core per proxy, after a first 0.5 s | None |
