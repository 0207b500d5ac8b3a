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

## Each change's gain

`bench --scenario headline --generation 2 --rows 300000 --search-rate 10 --strong-fraction 0 --baseline 20s`: the scenario's 24
processes and 25,000 rows per second, with hardly any search or compaction. Builds that share a block of the table ran at the same
time, on 32 cores at a load average of 60 to 130. Cells are CPU µs per written row for seeds 1, 2 and 3.

| Build | All servers | Proxies | Stream nodes | Query nodes | Write p99, ms |
| --- | --- | --- | --- | --- | --- |
| Before | 90, 107, 111 | 34, 42, 44 | 26, 35, 36 | 26, 26, 27 | 441, 213, 233 |
| All changes, and 20 minutes of other work | 58, 58, 62 | 21, 23, 24 | 14, 12, 14 | 21, 19, 21 | 286, 225, 221 |
| | | | | | |
| Batches | 66, 68, 66 | 25, 26, 25 | 15, 16, 15 | 23, 24, 22 | 213, 227, 227 |
| And a buffer pool for each power of two | 64, 65, 62 | 25, 24, 23 | 14, 15, 14 | 22, 22, 21 | 245, 232, 212 |
| And raw sockets with 128 KiB writes | 57, 59, 58 | 23, 23, 24 | 13, 14, 14 | 18, 19, 18 | 282, 237, 207 |

On a quieter host the first version of the batches took 123 µs to 78, and write p99 from 180 to 231 ms. It had a goroutine for each
log of a write; waiting on the caller's goroutine saved 2 µs more, in one run. Requests to the store fell from about 160 to 75 per
second. Two identical builds differed by 1 µs. At 768 dimensions, one pair took 156 and 109 µs.

### Read indexes

One gRPC call per owner, instead of one per log, was not measured by itself. It still passed three goroutines on each side. The framed transport of reads passes none:

| CPU µs per strong search, three pairs | gRPC | Framed |
| --- | --- | --- |
| Proxies, with the search itself | 1,955, 2,600, 2,593 | 1,454, 2,028, 1,962 |
| Stream nodes, with 100 written rows per second | 807, 1,121, 1,107 | 432, 582, 572 |

That connection also waits behind no batch. Whether it helps while an owner's uploads fill its network link was not measured.

## What failed

**Callers that wait for each write lost half of their rate.** Their batch is complete a millisecond after the previous results, and
then waited for the interval. A proxy now sends early when most of the callers that it has just answered are back. Writes per second
to one log, on simulated time at S3's latency, with 1 ms between a caller's writes:

| Callers | 8 | 16 | 32 | 128 |
| --- | --- | --- | --- | --- |
| No batches, two runs | 205, 210 | 482, 540 | 990, 1,037 | 3,664, 4,207 |
| Batches at the interval only | 191 | 323 | 550 | 1,890 |
| With early batches | 207 | 434 | 848 | 3,389 |

The remaining loss is the chunk's wait for other proxies. Callers that need over 16 ms to come back are not recognized.

**An interval of 128 ms** would save an estimated 4 µs more, and add 32 ms to the mean write. It was not built.

## What remains

The goal of 35 µs is missed. From profiles, in µs per row:

| Part | Cost | Of which, roughly |
| --- | --- | --- |
| Proxy | 23 | The public gRPC server and the scheduler about 11, the PING 3, decoding and checks 4, encoding 2, the batch 2 |
| Stream node | 13 | Pushes and results 4, the PUT 2, admission 1, flushes 2 to 4 |
| Two replicas | 19 | List assignment 4, encoding 3, keys 3, receiving 3 |
| Coordinator, workers | 3 | One DELETE per chunk, reports |

A row is still assigned to its list three times, at about 2 µs each. The owner could assign it once and send the list beside the record,
with no stored change. That saves about 4 µs at this size, but puts the codebook and 60 µs per 768-d row before each push, where strong
reads wait for it. It was not built.
