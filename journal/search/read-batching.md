# Batching between proxy and query node

Nagle's rule, the first choice, was replaced by [an interval](#an-interval-instead-of-nagles-rule).

## Problem

A packet and its wakeups cost about as much as a search of a small shard. At 2,250 searches/s per proxy, sending whatever has queued
almost never joins two reads. Waiting joins them, and adds latency.

## Options

- **None:** each read writes at once (`--max-batch-delay=-1ms`).
- **Timer:** at most one write per millisecond (commit b27025a).
- **Nagle:** hold a read only while an earlier one is unanswered, for at most 1 ms.

Both kinds of batching also steer held reads to the same replicas; otherwise 4 replicas would split each batch 4 ways.

One proxy at 2,250 searches/s, 15 shards x 2 replicas, 60,000 rows, 8 cores of a busy host, three alternated rounds:

| Policy | Server CPU µs per search | p50, ms | p99, ms |
| --- | --- | --- | --- |
| None | 1928, 1994, 2269 | 1.7, 1.8, 2.9 | 70, 11.8, 19.9 |
| Nagle | 1955, 1700, 2063 | 2.7, 1.6, 3.1 | 10.4, 5.9, 11.9 |
| Timer | 1914, 1628, 1985 | 3.2, 2.6, 3.3 | 11.0, 9.0, 11.8 |

With 6 shards, in single runs: none 1505 µs and a p50 of 1.7 ms, Nagle 1376 and 1.7 ms, timer 1317 and 2.6 ms. A limit of 3 ms instead
of 1 ms, with 15 shards, gave 1861 and 1965 µs against 1961 and 1991, which is within the noise.

## Choice

Nagle. The timer saves 2 to 4% more CPU, but adds up to 1 ms to the median and would cap a single client at 1,000 searches/s. Without
batching the median is lowest and the tail is worst, because a burst finds no way to get cheaper.

The gain in CPU is about 8%, far less than the guess of a third: at this rate a batch has about two reads, and only part of a call's
cost is per packet.

## An interval instead of Nagle's rule

Nagle's rule formed batches of about two, because an answered batch releases the next read at once. A profile priced one packet at
about 40 µs for the proxy's send (most of it the wakeup of the receiver) and 100 µs on the node, so the batch size was the lever.

Reads are now held for 0.35 ms per node that they call, or until half of the recent peak of concurrent reads are held. The second rule
removes the timer's fault: up to three synchronous clients never wait, and more of them keep two batches in progress. With 6 shards,
the connections' segment counts gave 3.7 reads per packet.

The load is that of [read-transport.md](read-transport.md), on 8 cores of a host with a load average of 30 to 70. The same binary varied
by 25%, in step with the balancer, whose code did not change. Three alternated rounds of 6 s:

| | Proxy, CPU µs per search | Query nodes | Balancer | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Nagle (b0c2b86) | 633, 565, 588 | 1252, 991, 1043 | 99, 86, 91 | 5.6, 2.7, 3.3 | 27.7, 15.3, 14.0 |
| 0.35 ms per node (5c8d1f5) | 541, 545, 623 | 566, 583, 634 | 86, 87, 98 | 3.4, 3.4, 4.0 | 7.6, 6.8, 8.3 |
| 0.5 ms per node | 480, 579, 508 | 528, 575, 503 | 78, 91, 80 | 3.4, 4.1, 3.5 | 6.7, 9.0, 8.4 |

The second row also has the [codec](read-codec.md), the read indexes below, and the changes to the index of the same period. Single
runs with only the interval and the codec took the query nodes from 1,092 to between 753 and 955 µs. Relative to the balancer, 0.5 ms
gains nothing over 0.35 ms.

With 15 shards x 4 replicas on 60 nodes, Nagle's rule collapsed (6,077 failed searches at 3,905 µs each). The interval holds that load
at 1,957 µs, with a p50 of 7.9 ms and a p99 of 47 ms, in one run each.

The interval also grows to half of the nodes' latency. That was not timed by itself.

## Read indexes at the proxy

Only 2% of the searches are strong, but each made one gRPC call per shard from an idle query node to an idle log owner, and then ran
on a worker with a packet of its own. The proxy now makes one call per log and sends the results along. A node uses them only if it
has already applied them, so every failure falls back to the old path. With 6 shards and 4 logs, the nodes' samples in gRPC and in the
workers fell from about 120 to 15 µs per search, and the proxy's rose by about 30. With 15 shards it saves 11 calls instead of 2.

Later, a node that had not yet applied such an index waited for it, instead of asking the owner for another. That saves one or two gRPC round trips, and the second index could name a later chunk.
Three alternated pairs with only strong searches, at a host load of 150 to 220, do not separate the gain from the noise. The p99 was 88, 114 and 77 ms before, with 11, 21 and 19 for the echo, and 31, 520 and 38 ms after, with 7, 108 and 8.
