# The proxy predicts how many levels a filter needs

**Problem.** For each filtered search, the proxy scored the lists for 16 times its probe count, and sent one byte for each to every node. That doubled its ranking time. A filter of 50% reads few of them,
one of 0.01% none, and one of 0.1% needs more, which each of six nodes then scored. The proxy has no scalar index, so it cannot count the matches.

**Constraint.** All proxies must return the same pages, so a prediction must not change a hit. Before, a node used whatever groups it had received.

**Decision.**

- A node fills a number of groups that follows from its own probe count, in the order of their centers' scores. Received levels are only a cache of that, and their base and scale no longer depend on their number.
- Each answer reports the lists that the node has needed, as a multiple of an unfiltered search's. That removes the limit, the effort and the query's difficulty from the figure.
- The proxy tracks the upper quartile of that multiple for each filter structure and range width, in a fixed table. The text of a filter is no key, because the bounds of a range rarely repeat.
- An unfiltered search that needs more than the 1,024 sorted probes now gets levels too.

The encoding is unchanged, so older nodes and proxies work beside these. An older node reports nothing, and gets the former amount.

## Result

`BenchmarkReplay`, both binaries on one core at the same time, one run. The sizes include about 1,500 bytes of sorted probes. Before, every filtered search had those of the default factor.

| Filter | Proxy before, µs | After | Bytes per node after |
| --- | --- | --- | --- |
| None | 63 | 65 | 1,500 |
| 0.01% and 0.03% | 136 | 80 | 2,400 |
| 0.1% | 137 | 165 | 9,600 |
| 0.3% | 133 | 125 | 6,300 |
| 1% | 131 | 104 | 4,700 |
| 3% | 130 | 91 | 3,800 |
| 10% to 80% | 133 | 80 | 2,600 |

## What failed

| Attempt | Result |
| --- | --- |
| Each node scores the centers to find the order | 35 µs per search on six nodes, which cancelled the gain. So the proxy sends the groups best first, under the feature `ordered_levels`. |
| An exact sort of the 500 centers | 30 µs in the proxy. One pass of a counting sort by their levels takes about 3. |
| A mask per filled group, and a reset per group | A group has only 32 lists, so one pass over all levels costs less. |
| A higher quantile, six steps down for one up | 13,500 bytes and 50 µs more in the proxy at 0.1%, and no gain on the nodes |

At 0.1%, the nodes still score groups for about 110 µs on average. Those are the searches whose stopping rule doubles the lists.

## Limits

Equality filters on one field share an entry, whatever the value. A batch of vectors and a grouped or hybrid search report nothing. If the proxy and a node use different SIMD levels, a received level can differ by one from the node's own.
