# Batching between proxy and query node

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
