# BUG-320: a small write waits for a burst of large ones

**Finder.** An independent tester (a model) of the journal, by reading.

**State.** A small write now waits for one chunk of the burst. Before that, two windows in the proxy were built and removed: that of [BUG-663](bug-663-write-window-refuses-bursts.md), and the one below.

**Symptom.** A write of one row took 10.4 s behind 192 MiB on a store of 20 MiB/s.

**Cause.** A proxy sends every admitted write at once, and a log commits in order. Shedding starts only after 1 s, when the burst has been sent.

**Failed attempt.** The second window held an admitted burst in the proxy without refusing it. It started at 16 MiB, and moved towards the size at which a write took 1 s longer than
the fastest one, so latency did not shrink it. It passed every simulation, including `TestBoundedWritersAreNotRefused`, and failed on a cluster in two ways.

It lost deletes (BUG-741). An independent tester (a model) of histories abandoned a REST upsert that waited for the window, without a FIN, and deleted its key. The delete bypassed the
window, the upsert took its token afterwards, and the row existed in 6 of 6 rounds. Any wait before the token widens that gap for a caller without a PING.

It also did not shorten the wait enough. One proxy and one log got 64 concurrent inserts of 3 MiB without retries, beside a sequential writer of single rows. The host was busy, and a cell lists each run.

| Store | | Longest small write, s | Duration of the burst, s | Failed inserts |
| --- | --- | --- | --- | --- |
| Latency of 700 ms | f53c260 | 3.8 | 5.9 | 3 |
| | Window | 1.6 | 10.4 | 0 |
| 50 MiB/s | f53c260 | 5.1 | 7.7 | 7 |
| | Window | 3.7 | 11.5 | 0 |
| 20 MiB/s | f53c260 | 10.4, 10.4 | 11.1, not recorded | 0, 13 |
| | Window | 9.7, 10.1, 9.5, 8.3 | 53, 65, 53, 48 | 0, 6 (a client timeout of 60 s), 0, 0 |
| | Window that can fall to 2 MiB | 7.9 | 62 | 3 |

The store moved about six times the bytes of the burst, probably for its flushes and the replicas' downloads. Without a window, the log has most of the burst before those start. With one, it got
about 4 of the 20 MiB/s. A fix therefore needs a share of the store's bandwidth for the log, and a queue behind the token, in the log's owner.

**Fix.** The queue behind the token is the owner's. After a chunk that took four times the store's latency, the owner commits up to 512 KiB of the smallest queued requests. None overtakes a write of one of its keys,
a request with its ID prefix, or a write of its collection whose keys are unknown. A barrier now waits for every pending request instead of the last one.

That alone changed nothing on a cluster, where one chunk of 62 MiB took 9.6 s. A limit of each chunk to 1 s of measured bandwidth, and at least 24 MiB, shortened the wait.
It made large writes fail on another kind of store, and was [removed](bug-850-chunk-limit-fails-large-writes.md). So the fix helps only behind a queue of several chunks.

One log on a store of 20 MiB/s got 40, 64, 64 and 64 concurrent inserts of 3 MiB from pymilvus, on a busy host. None failed.

| | Longest small write, s | Duration of the burst, s |
| --- | --- | --- |
| 3ce867e | 10.1, 3.9, 7.4, 8.9 | 23, 25, 34, 27 |
| With the removed limit | 4.5, at most 2, 5.4, 6.1 | 24, 24, 27, 34 |

**Tests.** `TestSmallWriteWaitsForOneChunkOfABurst` fails without the fix. `TestSmallWriteDoesNotOvertakeAWriteThatItMustFollow`, `TestPlainAppendNeitherOvertakesNorIsOvertaken` and `TestBarrierWaitsForOvertakenWrites` check the order.
`TestWriteOverloadUsesTheLogAndStallsNoSmallWrite` has its original clients and assertion again. Its simulated log was a FIFO queue, and now forms chunks with the owner's scheduler.

**Cost.** One more chunk and stored end after each slow chunk, if small requests wait.

**Remains.** The log has no share of the bandwidth, so one chunk can take seconds beside the flushes, and the log's backpressure applies to writes of every size. A write that first reads, such as a delete by filter,
must wait for every earlier write.

**Left to try.** Chunks are acknowledged in order, so a small write can pass a large chunk only at an earlier sequence. The owner could upload the parts of a large chunk for a sequence k ahead, commit small chunks meanwhile, pad the unused sequences, and then complete the upload.
That divides the wait by k + 1, and costs up to k round trips per large chunk. It needs a store interface for staged uploads, and was not built.

**A second limit, not applied.** [This patch](bug-320-chunk-limit.patch) limits a chunk to 1 s of the measured bandwidth while small writes wait. It lifts the limit if that costs a tenth of the bandwidth, and measures again after a minute.
Its `TestMeasureChunkLimit` runs a simulated log for 2 minutes, with large writers in a loop and one small writer. Each cell has the figure without the limit, and then with it. No cluster has run it.

| Store, MiB/s | Large writes | Median small write, s | Longest, s | Throughput, MiB/s |
| --- | --- | --- | --- | --- |
| 8 | 12 of 13 MiB | 6.5, 1.6 | 6.5, 6.5 | 8.0, 8.0 |
| 20 | 64 of 3 MiB | 3.2, 0.9 | 3.3, 3.3 | 20.0, 20.0 |
| 20 and 7, alternating every 5 s | 64 of 3 MiB | 9.0, 3.3 | 9.0, 9.0 | 8.7, 8.8 |
| 5 per connection, 10 in all | 12 of 13 MiB | 5.2, 2.6 | 5.2, 5.2 | 9.9, 7.5 |

The longest wait is unchanged, because only a chunk of full size shows whether a smaller one loses bandwidth. The last row also repeats BUG-850, with a quarter less throughput. By reading, the limit can begin at a single request, which has measured only one connection.
