# The write p99 of `headline`, and the cost of resend lookups

**Problem.** The write p99 of `headline` is 500 to 750 ms, against 290 ms with a3fa6a5. The [resend lookups and delivery notices](../bugs/bug-111-unkeyed-resends.md) were suspected.

**That guess was wrong.** In a run of cb30d00 with a p99 of 569 ms, the p99 of single seconds was 195 to 462 ms during the baseline and the restart. Every sampled second above 500 ms was in the conversion,
with the store at its limit of 300 MiB/s. A small request then waits behind each large transfer, and a write now waits for two PUTs in sequence, its chunk and the stored end.
The [throttle](../control/throttle.md) reports only the first. By arithmetic, it tolerates a mean of about 60 ms against an idle 22 ms, and it kept the store saturated for over 10 s at a time.

**Tried: the geometric mean of the PUT latencies, with a margin of 10 ms instead of 20.** The idle store's slow requests barely change that mean, so it should show queueing sooner. The simulation's tests pass with it.
On a cluster (5 million rows, 300 searches/s, 25,000 written rows/s) the write p99 was 651 ms against 552 ms, and the store still saturated. Each is one run on a machine at a load of 80 to 220 on 32 cores,
where the seconds before the conversion reached 500 to 700 ms, so the comparison proves nothing. It is not adopted, and stays in the history as "Throttle by the geometric mean of the PUT latency". It needs a quiet host. Other candidates are to report the time from admission to
acknowledgement, and to stay below the throughput at which the store last saturated.

## The fix

A trace of the throttle's steps showed why the store stayed saturated. Its threshold was a mean of 76 ms: a baseline of 35 ms from one noisy step, plus the margin and three times a noise that congestion itself had raised.
The rate reached 330 to 357 MiB/s on a store of 300, and the decrease came three steps later, when PUTs took 125 ms. The geometric mean alone had left that delay in place.

The throttle now uses the geometric mean with a margin of 12 ms, and one slow step with at least 16 PUTs lowers the rate. Without that count, the simulation with 5 PUTs/s used only 49% of its store. Small chunks also
[wait for one PUT instead of two](chunk-copies.md).

These runs are `headline` with 4 million rows, 6 query nodes and 200 searches/s, on a host with a load of 40 to 70 on 32 cores.

| Build | Write p99, ms | Conversion, s |
| --- | --- | --- |
| Before | 526, 439, 500 | 67, 76, 74 |
| Only the throttle, in a run whose echo had a p99 of 118 ms | 424 | 78 |
| Only the copies | 367 | 68 |
| Both | 324, 362, 384 | 85, 98, 95 |

The conversions took 28% longer. In the trace of the second run, three of seven decreases were for the search latency, which this change does not touch, on a host whose echo had a p99 of 99 ms. `cold` was not run.

## CPU time

A profile of cb30d00 has no hot spot in the lookups. Of the log owners' 95 µs per search, 26 are flushes and compaction, and 4.7 the check for unknown fields, which visited each scalar of each lookup.

These are CPU µs per written row on generation 2, at 25,000 rows/s in 500 calls/s. Both builds ran at the same time for 15 s, on the same busy machine.

| Build | Proxies | Log owners |
| --- | --- | --- |
| Before | 23.4, 24.6, 23.4 | 17.2, 17.8, 17.1 |
| The check visits only messages and enums; a batched lookup skips the key table; a notice needs no goroutine | 22.8, 25.0, 23.8 | 15.8, 17.2, 16.6 |

The first two changes are the owners', and were not measured separately. The third, in "Make resend lookups and delivery notices cheaper", gained nothing in the proxies and is reverted.
The sum is about 40 µs, above the target of 35. Each write still sends three lookups to each of its logs, each as a whole `AppendIfRequest`. One message with the packed prefixes of a log is the next step.

**Tried: one typed call with packed prefixes.** It has two lists for all the lookups of an owner, and its callers share one result. Both builds ran at the same time for 15 s, with the [copies](chunk-copies.md).

| Build | Proxies | Log owners | Sum |
| --- | --- | --- | --- |
| Empty appends | 22.3, 22.5, 21.3 | 16.5, 16.1, 14.7 | 38.8, 38.6, 36.0 |
| Packed prefixes | 22.3, 22.1, 21.2 | 15.9, 15.7, 14.7 | 38.2, 37.8, 35.9 |

A profile had suggested 2 µs, so that guess was wrong. Half a microsecond does not pay for a second protocol beside the one that released owners need. It stays in the history as
"Look up a batch's request prefixes in one typed call". The target of 35 µs is still missed. The profile is flat: of a proxy's time, scheduling takes 15%, allocation 11%, system calls 10% and encoding 8%.
