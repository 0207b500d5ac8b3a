# Log commit: one chunk in flight, and a hedged PUT

## Problem

A write waits for the chunk in flight and then for its own, on up to 4 logs. With a first byte at p50 15 ms and p99
120 ms, the target p99 of 400 ms for 4 logs needs about p99.75 of one log below 400 ms. Bulk loads need 100 MB/s a log.

## Measurements

Real server and client on simulated time, with a lognormal store latency of those quantiles, one log, one append every
25 ms, 20,000 appends, one run each. This is a model, not the emulator. The last column includes probes and read-backs.

| second PUT after | p50 | p99 | p99.75 | maximum | requests per chunk |
| --- | --- | --- | --- | --- | --- |
| never | 24 ms | 197 ms | 334 ms | 926 ms | 1.00 |
| 100 ms | 23 ms | 132 ms | 162 ms | 255 ms | 1.02 |
| 50 ms | 22 ms | 97 ms | 122 ms | 205 ms | 1.09 |

`BenchmarkBulkAppend` gives 199, 203 and 206 MB/s against a modelled 300 MiB/s with 15 ms of latency.

## Choice

100 ms. No hedge meets the target with little margin, and one straggler stalls every writer of the log. 50 ms buys
40 ms that no target needs, and would double the PUTs sooner when the store is slow for everyone. The delay grows with
the chunk's size, so that a bulk load on a saturated store seldom sends its bytes twice.

The cost is that the losing PUT can arrive after its chunk was trimmed, and create it again. Readers ignore it, because
it is below the trim point, and a trim lists from the start every 30 s to delete it.

Several chunks in flight were not built: the log could then have gaps, and a successor would have to fence each of them.

## Backpressure has two levels

With one limit, a request could pass the check for 4 logs and then be refused by one of them, which turns a retryable
refusal into an unknown outcome. The check refuses at the limit and the owner at 150% of it.
