# The transport between proxy and query node

## Problem

`headline` saturated the host. With shards so small that the index hardly mattered, a 6-shard search still cost 2.2 ms of CPU.
The reason is this kind of host: a nested virtual machine, where a core that goes idle exits to the hypervisor and returns with cold
caches. Waking a thread costs more than scanning a small shard, and a gRPC stream message passes through four goroutines.

## Method

`segue-dev bench --scenario headline --generation 2 --rows 60000 --proxies 1 --connections 4 --data-nodes 1 --search-rate 2250
--write-rate 100` on 8 cores: one of `headline`'s four proxies, so each connection has the real message rate. Three alternated rounds of
4 s. The other 24 cores were busy with other clusters, and the same binary varied by up to 25% between runs. Each row adds to the one above.

| Change | Proxy, CPU µs per search | Query nodes | Balancer | Generator | p99, ms |
| --- | --- | --- | --- | --- | --- |
| gRPC stream | 655, 662, 653 | 1528, 1474, 1331 | 163, 154, 147 | 387, 368, 329 | 11.1, 9.5, 7.4 |
| Framed connection, inline execution, shared encoding, [batching](read-batching.md) | 630, 648, 632 | 933, 972, 844 | 173, 173, 166 | 378, 410, 352 | 6.2, 6.4, 5.0 |
| Boot clock by a raw system call | 660, 625, 657 | 699, 637, 664 | 168, 161, 168 | 371, 343, 375 | 4.5, 4.4, 5.2 |
| Balancer on one processor without `splice`; generator on a `timerfd`; [heap headroom](../control/heap-headroom.md) | 667, 637, 660 | 674, 637, 692 | 75, 75, 77 | 322, 301, 322 | 4.1, 3.7, 4.4 |
| Raw calls on the public port; proxy with 3 processors instead of 8 | 406, 541, 478 | 520, 716, 683 | 61, 82, 75 | 235, 350, 315 | 2.4, 3.5, 3.6 |

Single runs with 120,000 rows separate the last row: the proxy took 675 µs with 8 processors, 531 with 2 and 384 with 1, and the raw
calls took 531 to 434. One processor raised p99 from 5 to 10 ms, with the query nodes on one as well.

At saturation (`capacity` with 100,000 rows, no writes), the first two changes and the cheaper generator took the servers from 164, 151
and 147 µs per search to 116, 119 and 137.

## What mattered

- **The runtime's monitor thread.** It sleeps while the process is idle. Any ordinary system call wakes it, and it then polls every
  20 µs. It was 18% of a query node, woken by one `clock_gettime(CLOCK_BOOTTIME)` per read. Calls that cannot block now bypass the
  scheduler (package `rawsocket`).
- **Running the search on the goroutine that read it.** The risk is a slow search in front of others on the same connection. A moving
  average, separate for filtered searches, sends reads to the workers once they take 0.5 ms, and a hedge covers an outlier.
- **Idle processors.** Each goroutine that becomes runnable wakes one, which finds nothing and sleeps again.

## Wrong guesses

- The framed connection was meant for the proxy and gained almost nothing there: the sends and the wakeups by responses remained.
- vtprotobuf, for the request and the response: proxy 698 against 675 µs, query nodes 715 against 718, in one run each. Protobuf is 5 to
  10% of the profile, but that is allocation and cache misses, which generated code also pays. Adding version 0.6.0 with `go get` also
  downgraded gRPC to 1.65. Not kept.

## Not tried

Spinning, because 80 processes share 32 cores. A hand-written HTTP/2 server for the public port: gRPC's server is about a quarter of
the proxy, too little for the risk to client compatibility (measured later, in [public-transport.md](../protocol/public-transport.md)). The next real gain for wide fan-outs is fewer nodes per search.
