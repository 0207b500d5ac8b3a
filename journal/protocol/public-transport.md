# The gRPC transport of the public port

grpc-go, the first choice, was replaced by [a server with slots](#an-own-server-with-slots).

## Problem

After [batching](../search/read-batching.md), grpc-go's server and the thread wakeups around it are about half of a proxy, and its client is most of
the benchmark's generator. Each call passes through a reader, a worker and a writer goroutine.

## Options

- **grpc-go.**
- **A unary transport** on the HTTP/2 framer of x/net (commit f10bd07, reverted by 5c8d1f5). A search ran as a coroutine (`iter.Pull`) on the
  goroutine that read it, and continued on the one that read its last response. The generator used the same transport. It passed the
  cluster tests and the client suite with pymilvus 3, Node and Go.

The load is that of [read-transport.md](../search/read-transport.md), in three alternated rounds. `capacity` had 100,000 rows and no writes, in one run each.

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

## An own server with slots

In `headline` the proxies took 500 µs per search, 55% of it in the kernel and the scheduler. The floor is the packets: 1.33 per search
to the nodes, at about 36 µs each. The transport above had gained only a fifth because every packet still woke a thread. A prototype
put timed reads under grpc-go at 192 µs against 228, and timed reads with an own server at 82, so the cheap route was not built.

Commit 4f7e4e8 restores the server half of f10bd07, with these differences.

- **No coroutine per search.** A blocking call that someone later adds to the search path would stall every connection of the thread. The
  inline path is instead explicit (`StartSearch`, `FinishSearch`) and covers only the usual search. Anything else, and any error, takes
  the ordinary handler on a goroutine.
- **`SO_RCVLOWAT` instead of a private epoll set.** A low-water mark of 32 KiB stops a socket's wakeups, and a read that does not wait
  ignores it. The socket stays in the runtime's poller, so its close, its writes, TLS, bulk uploads and idle connections need no new code,
  and without slots each connection has its own goroutine. The cost is one `recvfrom` per busy socket and poll. A connection with fewer
  than 50 requests per second is never polled, so many slow clients gain only the missing handoffs.
- **The reader never blocks.** Writes go to a backlog, and a client that leaves 8 MiB of acknowledgements unread is disconnected.

The load is one of `headline`'s four proxies: 2,250 searches/s, 6,250 written rows/s, 12 nodes, 60,000 rows and 3 processors. The host had
32 cores and a load average of 27 to 156, so the two binaries of a row ran at the same time. Waiting for a core also joins requests into
batches, which hides the gain: the busier the host, the cheaper grpc-go was.

| Proxy, CPU µs per search | Before | After | Load average |
| --- | --- | --- | --- |
| grpc-go; everything below but the response encoder | 283, 296, 329 | 245, 236, 251 | 135 to 144 |
| The same | 540, 303, 382 | 309, 239, 274 | 27, 83, 86 |
| grpc-go; the own server with the first slots (one after the other; balancer 78 and 60) | 525 | 256 | About 40, and more |
| grpc-go; the own server without slots, 16 synchronous clients | 287 | 210 | 101 |
| The own server without and with slots | 384, 308, 299, 238 | 316, 266, 271, 230 | 58, 105, 139, 156 |
| `shop` at 1,240 searches/s: [shares and templates](../search/search-messages.md) | 391, 411, 380 | 332, 354, 326 | 141 |

At the load average of 27, p50 rose from 3.0 to 3.4 ms and p99 from 7.0 to 8.5 ms; in the five busier runs p99 was equal or lower. The
goal of 170 µs was not reached. In a profile of `shop`, writes were about a quarter of the proxy, `sendto` 13% and the scheduler 10%.

### Synchronous clients

Slots add latency, which is throughput for clients that wait for each response. The limit was a loss of 5% with 16 of them.

| Searches/s of 16 clients | grpc-go | Own server |
| --- | --- | --- |
| No slots | 2,256 | 2,567 |
| Slots below a mean concurrency of 2/3 of the 200 ms peak; three polls of the nodes per slot | 2,548, 1,597, 1,503 | 1,936, 1,422, 1,294 |
| And late responses read as they arrive; no slots if 2/3 of the peak arrive per interval | 4,915, 5,304 | 3,348, 4,323 |
| **Slots below 40% of the 4 s peak** | 2,917, 3,634, 2,868 | 3,114, 3,924, 2,948 |
| The same, later | 4,698, 2,555, 3,238 | 5,264, 2,796, 3,479 |

With the last rule, 4 clients made 1,468 searches/s against 1,402, and 128 made 10,323 against 9,818, in one run each.

The wrong guess was that 16 clients keep about 16 reads in the proxy. Half of their cycle is in the client and the balancer. What does
separate them is the bound: their peak never exceeds their number, whereas that of independent requests grows with the window. Below half
of the peak, a batch would end by its interval without slots too. A perfectly even open load can miss the 40%, and then loses only the
gain of the slots. Spread over four proxies, 16 clients made 1,896 and 3,029 searches/s against 1,870 and 3,049.

### Checks

h2spec 2.2.1 passes in strict mode, with no skipped case, as a test of package `unary`. `FuzzSession` ran 490,000 inputs. The client suites
pass with pymilvus 2 and 3, Node and Go.

### Connection age

After a rolling restart the last proxy had no client for 51 s, the age of a connection. An age of 10 s gives it clients after 5 to 6 s, but
thousands of idle TLS clients would pay a handshake for nearly each call. The short age therefore applies only after 100 calls.
