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
