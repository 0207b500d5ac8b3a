# BUG-2316: a burst of batch searches ended both query nodes

**Finder.** An independent tester (a model) of the limits.

**Symptom.** 320 searches of 6 MB through eight proxies ended query nodes of 1 GiB.

**Cause.** A node kept every request that it had received. Its queues were bounded by count and by estimated time, and each proxy bounded only its own calls. By reading, each connection also had a buffer for a whole frame, and decoded filters counted nowhere.

**Fix.** The unanswered requests of all connections are counted by their decoded and compiled size. Small, large and oversized ones each have a sixteenth of the memory limit, and one of each always fits. The excess is answered as overloaded.
Large frames wait for a sixteenth of the limit before their buffer is allocated. They cannot be refused there, because a request's ID is at its end.

**Regression.** The first version had one counter. An independent tester (a model) of memory showed that one filter of a million values then made 6% of another collection's single searches fail on nodes of 1 GiB.
The same tester stalled a proxy within a frame of 37 MB, which blocked the other proxies until its connection timed out. A frame now takes at most three quarters of the receive memory, for at most a second.

**Tests.** `internal/role/query/request_memory_test.go`. In the finder's case the nodes peaked at 477 MiB and answered 4 of the 320 calls; on a host with a load average above 100 they answered none in time.

**Cost.** A small node absorbs less of a burst: through one proxy, 18 of those calls succeeded, and 36 before (one run each). Two atomic additions for a request above 1 KiB. A proxy that stalls within a very large frame delays the next such frame of another proxy by a second.

**Why so few succeed.** The case sends each call once, and all within a second, so only those that the two nodes hold at that moment succeed: 5 in a later run.
With an SDK's retries, 26 succeeded in 47 s on a busy host, where one alone took 3 s on one of the two cores. So the cores limit that burst, and it makes progress.
