# Batching the writes of a busy log

## The problem

At 25,000 rows per second in requests of about 50 rows, a written row cost 123 CPU µs over all servers, against a floor of 7.
Each request made a gRPC call to each of up to four logs, 1,650 calls per second in all, at about 300 µs a call over both sides.
Each log also wrote a chunk as soon as its previous PUT had ended. A chunk costs a PUT, a DELETE and a push to each replica.

## Options

| Option | Verdict |
| --- | --- |
| A fixed delay in the proxy, and a longer `CommitInterval` | The two waits add up, also on an idle cluster. |
| One long-lived stream to each owner | It saves the headers of a call, but not its wakeups, and no chunk. |
| A unary call for each batch | A conflict would wait for the PUTs of the other requests. |
| Batches at common times, with streamed results | Chosen. One wait reduces both the calls and the chunks. |

Proxies send at multiples of an interval on the wall clock, so the batches of all proxies reach an owner together, and the logs
of one write commit together. The owner chooses the interval, because only it knows the log's rate and the store's latency.
