# BUG-851: a burst behind a bucket stall ends a log owner

**Finder.** An independent tester (a model) of overloads.

**Symptom.** 32 upserts of 12 MB during a bucket stall of 20 s ended stream nodes with an `RLIMIT_DATA` of 1 GiB, after the stall. No acknowledged row was lost.

**Cause.** An owner admits a burst up to 150% of the limit of [BUG-812](bug-812-queued-writes-end-a-log-owner.md). Its worker then ran the flushes of all shards at once, each with about five copies of its records.
That is inferred from one trace and the results below, without a heap profile.

**Failed attempt.** Chunks that end at a quarter of the owner's limit still had a crash in 1 of 6 runs. That was not kept.

**Fix.** Before it decodes, a flush waits until its records and those of the running flushes fit in a twelfth of the heap's limit. A larger one runs alone.

| Case | Runs with a crash before | After |
| --- | --- | --- |
| The tester's: vectors, 1 GiB | 2 of 5, with a peak RssAnon of 868 MiB | 0 of 8, with 677 MiB |
| `burst_behind_stall_ends_log_owner`: text, 600 MiB | 3 of 4 | 1 of 4 |

**Second fix.** The crash at 600 MiB was blamed on the requests that the owner is still receiving. Heap profiles showed the peak *after* the stall instead: of 262 MiB, 86 were columns that a flush grew by appends, 82 records and 92 buffers of gRPC.
Such growth also leaves garbage in spans that are too small for the next size, and `RLIMIT_DATA` counts them.

1. A flush allocates each column once.
2. A flush [ends at its limit](bug-732-log-owner-memory.md), which a burst exceeds by half.
3. A proxy announces the size of an append above 256 KiB in a header. Before it reads the message, the owner reserves that within a twelfth of its memory, or answers with backpressure. No profile had its peak there, but nothing bounded it.

They were measured only together. On a busy host the original case missed its burst, so these runs sent 32 prepared requests at once.

| `RLIMIT_DATA` | Before: crashes; mapped MiB of the survivors | After | Also with chunks and flushes of half the limit |
| --- | --- | --- | --- |
| 600 MiB | 0 of 2; 508 to 552 | 0 of 3; 468 to 616 | Not run |
| 520 MiB | 1 of 5; 444 to 544 | 0 of 5; 412 to 504 | 0 of 5; 400 to 452 |
| 440 MiB | 3 of 5; 392 to 452 | 0 of 5; 343 to 440 | 0 of 5; 324 to 388 |

Every upsert succeeded in each run. The last column was not kept, because [smaller chunks](bug-850-chunk-limit-fails-large-writes.md) cost throughput. The margin is thin: the live heap still reaches 290 MiB at 600 MiB.

**Tests.** `TestFlushWaitsOnlyIfRunningFlushesLeaveNoMemory`, `TestGatheredColumnIsAllocatedOnce`, `TestOwnerReservesLargeAppendsBeforeItReceivesThem`.

**Cost.** Flushes with more than 77 MiB of records in total run in turn on a node of 1 GiB, and with more than 1.3 GiB on one of 16 GiB. Backpressure can last that much longer. Throughput was not measured.
A proxy that pauses while it sends a large append [moves to a second limit](bug-3590-paused-proxy-keeps-receive-memory.md). One before 0.8.0 announces nothing.
