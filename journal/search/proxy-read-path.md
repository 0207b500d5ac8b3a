# The proxy's read path

## Problem

9,000 searches/s over 6 to 15 shards is up to 135,000 calls/s to query nodes. A paused or killed node must fail no
search, and every hash range must be counted exactly once.

The transport and the ballast below were replaced: see [read-transport.md](read-transport.md) and [heap-headroom.md](../control/heap-headroom.md).

## Design

- One stream per query node. A sender goroutine sends whatever has queued, without a timer. A read uses the goroutine
  of its request and one pooled timer, and is woken once, by its last response, unless something fails or is slow.
- A node's cost is (0.5 ms + max(average latency, time without any response)) x (unanswered calls + 1). Calls of
  finished reads stay counted, so a paused node's cost grows without bound and no separate failure detector is needed.
  The average halves for each 100 ms without traffic, so a node that was slow is tried again.
- A shard is requested from another replica after the 98th percentile of its read class, within 2 to 15 ms for ordinary
  searches. A token bucket caps hedges at 10% of the calls; a node that has been silent for 15 ms is exempt. Strong and
  heavy reads have their own percentiles, or an exact scan would always be hedged.
- A response for several shards is one merged top-k and cannot be split. A hedge can cover a different set of shards
  than the call that it duplicates, so a response is accepted only if it contains every accepted response that it
  overlaps. A split restarts the read, which is simpler than matching parent and child ranges, and rare.

## Measurements

Loopback, 60,000 128-d rows, `nprobe` 4, k = 10, 12 query nodes, 2 replicas, one proxy with `GOMAXPROCS=4`, 128
concurrent searches. Each variant ran three times for 2 s, alternately. Other clusters kept the 32-core host at a load
average of 40 to 60, so latencies and rates varied by 3x; CPU time per search was stable enough to compare.

| Change | Proxy CPU µs per search, before | After | Kept |
| --- | --- | --- | --- |
| 32 MiB heap ballast, 6 shards | 167, 173, 193 | 131, 140, 142 | yes |
| 32 MiB heap ballast, 1 shard | 94, 106, 110 | 78, 78, 82 | yes |
| `GOGC=800` instead, 6 shards | 147, 155, 165 | 105, 117, 128 | no: the heap would be 9x the live data under large writes too |
| `runtime.Gosched` before each send, for larger batches | 147, 155, 165 | 121, 152, 162 | no: within the noise, also at 4,500 searches/s |
| Send from the request's goroutine if the node is idle (no codebook loaded in either) | 98, 119, 119 | 114, 117, 130 | no: no gain, also at 4,500 searches/s, and a send can block |

The proxy has a few MiB of live data and allocated about 16 KB per 6-shard search, so the collector ran every few
hundred searches. The ballast costs up to 32 MiB of garbage under load; the resident size was 80 MiB after a run.

With one shard, the handler is 28% of the proxy's CPU, and ranking is a quarter of that. The rest is gRPC, protobuf,
system calls and the runtime. At 4,500 searches/s a 6-shard search costs the proxy 230 to 540 µs, probably because there
is little to batch and each call wakes several threads. The next gain must come from the transport between proxy and
query node, or from fewer nodes per search.

At 4,500 searches/s, pausing one node for 2 s and killing another failed no search. p99 was 27 and 32 ms, against 38 ms
without a fault on the same overloaded host, so these runs do not show the cost of a hedge.

## What failed

`grpc.ClientConn.ResetConnectBackoff` was meant to reconnect at once to a restarted node. In gRPC 1.85 it iterates over
a map without its lock, which the race detector reported. The proxy relies on a short connection backoff instead.
