# What the small benchmarks did not predict

## Problem

The request path, the write path and the search loop were each judged on a sixth of `headline`, or in one process, on a busy host. These runs
are full size, on an otherwise idle 32-core machine with AVX2, alternated with the first release (fe14de3). The same generator drove both.

## `headline`, at 1bf31c3

| CPU µs per search before the upgrade | fe14de3 | 1bf31c3 |
| --- | --- | --- |
| Proxies | 531, 515, 492 | 320, 304, 309 |
| Data nodes | 147, 145, 142 | 56, 55, 53 |
| Query nodes | 1,103, 935, 1,060 | 1,205, 1,084, 1,068 |
| Query nodes, after the upgrade | 1,086, 1,020, 1,333 | 1,467, 1,373, 1,245 |

The gains of the proxy and of the log carried over. **Those of the query node did not**: it is no cheaper before the upgrade, and dearer after it.
It has not been profiled at this size. The known losses that could cancel its gains:

- Ranges of 0.03% to 3% became 5% to 40% slower, and are 15% of `headline`'s searches.
- The new scan kernel was timed only with AVX-512.
- The merges of the node index did not get cheaper under `headline`'s writes.

Profile a query node of the full scenario before any further change to the loop.

## `shop`, at 842ad1b

Generation 2, no upgrade, `--search-rate 3000`, which offers 2,500 searches/s outside the peak. Both versions were saturated.

| | fe14de3 | 842ad1b |
| --- | --- | --- |
| Answered searches/s | 1,496, 1,433, 1,289 | 1,348, 1,223, 563 |
| Query node CPU ms per answer | 17, 18, 20 | 17, 19, 42 |
| Proxy CPU ms per answer | 1.5, 1.6, 1.8 | 4.1, 4.7, 9.8 |

A sixth of the scenario had suggested 2.5 to 6.4 ms. The probable cause is the fifth of the queries that come from clusters without rows: under the
cosine, the first release read 19 MB for one of them on 1 million rows, 70 times an ordinary query. Real short text queries cost 3 to 6 times an
ordinary one, so these may be harder than users' queries. The new version also did worse in the overload, in which the clients retried about 400,000 times.
That commit precedes the proxy's own server and the later changes of the stopping rule.

## The price of the conditional append

1 million rows, generation 2, 25,000 written rows/s and almost no searches, before any batching:

| | fe14de3 | a98bb54 |
| --- | --- | --- |
| Server CPU µs per written row | 94.5, 97.6, 95.8 | 111.7, 111.2, 111.1 |
| Write p99, ms | 205, 203, 201 | 184, 197, 180 |

## `headline` around 5ea03d1

`--warmup 5s --baseline 20s`. No run failed a search or had a violation. Three pairs ran on a 32-core AMD EPYC without AVX-512, and one on a quiet Xeon with it.

| | a3fa6a5, AMD | 0f6acdf, AMD | a3fa6a5, Xeon | 5ea03d1, Xeon |
| --- | --- | --- | --- | --- |
| Worst window, ms | 225, 75, 33 | 127, 73, 46 | 12 | 44 |
| Server CPU µs per search | 1,921, 1,564, 1,626 | 1,906, 1,576, 1,572 | 1,295 | 1,329 |
| Write p99, ms | 269 to 341 | 466 to 523 | 289 | 473 |
| Retries | 0 | 12,304, 5,441, 6,384 | | 0 |

That is no gain. [A refuted effort](../search/recall-audits.md#refutations-by-chance) probably explains the 44 ms. One run of 5ea03d1 on 2 million real SIFT vectors was valid, with 17.5 ms, 1,491 µs and a recall of 0.986.
One of `capacity` took 576 µs, and 363 in its later stage.

## The other scenarios, at 36fe489

One run each on the AMD host, with `--warmup 5s --baseline 15s`. None had a violation. `zone`, `pangolin` and `shop` ended soon after `finalize`.

| Scenario | Failed searches | Result |
| --- | --- | --- |
| `failure` | 0 | A worst window of 85 ms with 1 stolen core, and a write stall of 2.2 s |
| `zone` | 0 | 33 ms from 10 s after the loss. Writes stalled for 5.1 s, and 12 had an unknown outcome. |
| `slow` | 0 | 44 ms from 10 s after each slowdown |
| `retrain` | **308,270** | See [two codebooks](../search/two-codebooks.md). |
| `pangolin` | **175,524** | Saturated before the upgrade: 2,385 µs on query nodes and 428 on proxies |
| `shop` at 2,000 searches/s | **18,247** | 16,600 µs on query nodes. The mean effort was still 7 after a minute. |

At c2de121, `overload` met all its targets: 12,173 answers/s at a capacity of 11,490, and an admitted p99 of 37 ms. With generation 3 merged, `zone` had 52 ms, no failed write, and a stall of 4.7 s.

At 1065163, no search failed in one run each. `retrain` had a worst window of 1,454 ms with 4.7 stolen cores, and 2,280 µs per search in its reassignment. `pangolin` still saturated the host: 3,883 ms.
`overload` **missed** two targets, with an admitted p99 of 51 ms and 4.3 times the other collection's p99. That commit delays a surge's first refusal by 0.25 s.

Two pairs of `headline --until finalized` without and with that code took 1,534 and 1,443, and 1,495 and 1,481 µs after `finalize`. The first of each pair lost 2 cores in its worst window, so this shows no cost but cannot bound it at 3%.

## Release 0.5.0

`headline --warmup 5s --baseline 20s`, three pairs on the AMD host, with the seeds 731701 to 731703. The first run of a3fa6a5 lost 9 cores to other tenants.

| | a3fa6a5 | 0.5.0 |
| --- | --- | --- |
| Failed searches | 23,859, 0, 0 | 0, 0, 0 |
| Worst window, ms | infinite, 36, 89 | 91, 32, 40 |
| Server CPU µs per search | 1,618, 1,409, 1,444 | 1,165, 1,193, 1,233 |

That is 15% less CPU time in the quiet pairs, and no proven gain in the window. In the restart, a search took about 1,790 µs, which is 1 to 7% above a3fa6a5, and in the conversion about 1,500.
In one run each, `cold` met all its targets with 6.4 ms and 130 s, `failure` had 44.5 ms and a write stall of 1.7 s, and `capacity` took 454 µs, and 345 in its later stage.
`overload` missed two targets in all three runs: the admitted p99 was 54, 79 and 103 ms, and the other collection's p99 rose 4.3, 8.1 and 8.5 times.

## Release 0.6.0

On the AMD host, with `--warmup 5s` and a baseline of 15 to 30 s. *Short* is `--until finalized` with a tail of 30 or 45 s. No run had a violation, and only the first two failed a search.
From e9f57ffc on, `bench` had [its own gRPC client](generator-cost.md), and searches had [the stop by the ranks of the hits](../search/hit-ranks.md) until 17eb0a25. Both were removed.

| Scenario | Commit | Worst window, ms | Other results |
| --- | --- | --- | --- |
| `double`, short | 0.5.0 | Infinite | 504,641 failed searches. Saturated from its first second, at 11,700 answers/s and 2,056 µs |
| `wide` | 0.5.0 | Infinite | See [cold reads](../search/cold-reads.md#the-scenario-at-almost-its-full-size). |
| `shop` at 1,500/s, short | 0.5.0 | 50 | 16,582 µs in the baseline, and 14,144 in the conversion |
| The same | e9f57ffc | 22 | 12,500 and 10,605 µs. The restart took 20 s instead of 12. |
| `shop` at 2,000/s, short | e9f57ffc | 24 | 11,083 and 9,496 µs. All three runs had a p99 of seconds in their first 10 s. |
| `headline`, short | 0.5.0, e9f57ffc | 21.1, 17.7 | 1,275 and 1,277 µs in the baseline, 1,784 and 1,574 in the restart |
| `headline --rehearse 2m` | e0ccd7d4 | 27 | In the rehearsal's comparison |
| `cold --rehearse 2m` | e0ccd7d4 | 7.2 | A baseline of 4.4 ms, 111 s of conversion, and a write stall of 4.2 s |
| `retrain` | e0ccd7d4 | 36.5 | 1,157 µs before and 1,805 in the reassignment |
| `pangolin` | e0ccd7d4 | 1,062 | 2,138 µs, and a restart of 39 s |
| `pangolin`, short | e9f57ffc | 5,058 | 2,321 µs, and a restart of 44 s |
| `zone`, short | e9f57ffc | 160 | 20.4 ms from 10 s after the loss, and a write stall of 3.6 s |
| `capacity` | e9f57ffc | | 279 µs at 72,791 searches/s, and 331 with writes |
