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
