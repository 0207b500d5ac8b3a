# BUG-851: a burst behind a bucket stall ends a log owner

**Finder.** An independent tester (a model) of overloads.

**State.** Partly fixed. It remains at 600 MiB.

**Symptom.** 32 upserts of 12 MB during a bucket stall of 20 s ended stream nodes with an `RLIMIT_DATA` of 1 GiB, after the stall. No acknowledged row was lost.

**Cause.** An owner admits a burst up to 150% of the limit of [BUG-812](bug-812-queued-writes-end-a-log-owner.md). Its worker then ran the flushes of all shards at once, each with about five copies of its records.
That is inferred from one trace and the results below, without a heap profile.

**Failed attempt.** Chunks that end at a quarter of the owner's limit still had a crash in 1 of 6 runs. That was not kept.

**Fix.** Before it decodes, a flush waits until its records and those of the running flushes fit in a twelfth of the heap's limit. A larger one runs alone.

| Case | Runs with a crash before | After |
| --- | --- | --- |
| The tester's: vectors, 1 GiB | 2 of 5, with a peak RssAnon of 868 MiB | 0 of 8, with 677 MiB |
| `burst_behind_stall_ends_log_owner`: text, 600 MiB | 3 of 4 | 1 of 4 |

**Remains.** The cause of the crash at 600 MiB is not established. The owner does not count the requests that it is still receiving, which include resent and refused ones.

**Tests.** `TestFlushWaitsOnlyIfRunningFlushesLeaveNoMemory`. The case at 600 MiB is an expected failure.

**Cost.** Flushes with more than 77 MiB of records in total run in turn on a node of 1 GiB, and with more than 1.3 GiB on one of 16 GiB. Backpressure can last that much longer. Throughput was not measured.
