# The gRPC transport of the public port

## Problem

After [batching](read-batching.md), grpc-go's server and the thread wakeups around it are about half of a proxy, and its client is most of
the benchmark's generator. Each call passes through a reader, a worker and a writer goroutine.

## Options

- **grpc-go.**
- **A unary transport** on the HTTP/2 framer of x/net (commit f10bd07, reverted by 5c8d1f5). A search ran as a coroutine (`iter.Pull`) on the
  goroutine that read it, and continued on the one that read its last response. The generator used the same transport. It passed the
  cluster tests and the client suite with pymilvus 3, Node and Go.

The load is that of [read-transport.md](read-transport.md), in three alternated rounds. `capacity` had 100,000 rows and no writes, in one run each.

| CPU µs per search | grpc-go | Own transport |
| --- | --- | --- |
| Proxy | 541, 545, 623 | 499, 447, 442 |
| Generator | 487, 496, 606 | 347, 322, 314 |
| Balancer, as a measure of the host's noise | 86, 87, 98 | 92, 85, 86 |
| p99, ms | 7.6, 6.8, 8.3 | 14.2, 6.7, 6.6 |
| `capacity`: proxies, and all servers | 103 and 191 | 83 and 177 |

## Choice

grpc-go. The other saves about a fifth of the proxy and a third of the generator, but is 1,600 lines of flow control, stream states and
shutdown that face untrusted clients and that nobody else maintains. A benchmark on it would also no longer use a client that users run.

## Wrong guesses

- Without any handoff, the proxy was expected to cost a third. With several processors the role of network poller still moves from
  thread to thread, and the same functions take 1.5 times as long as on one thread.
- One processor is the larger gain: the proxy fell from about 490 to 299 µs with grpc-go, and from 515 to 330 with the other transport. But
  p99 was 16, 31 and 18 ms in three runs, against 7 to 16 ms in their neighbours, and the worst window matters more. Not kept.
- Huge pages for the servers' code changed nothing measurable. For the heap they gained 2 to 7% relative to the balancer, near the
  noise, and would raise the memory of every process. Not kept.

The generator now gives each request to the worker that finished last. One pair of runs gave 425 against 466 µs, with the balancer at 79
and 82.
