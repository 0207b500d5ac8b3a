# BUG-320: a small write waits for a burst of large ones

**Finder.** An independent tester (a model) of the journal, by reading.

**State.** Open. Two windows in the proxy were built and removed: that of [BUG-663](bug-663-write-window-refuses-bursts.md), and the one below.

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
about 4 of the 20 MiB/s. A fix therefore needs a share of the store's bandwidth for the log, and a queue behind the token, in the log's owner. That was not tried.

**Test.** `TestKnownBugSmallWriteWaitsForAnAdmittedBurst`.
