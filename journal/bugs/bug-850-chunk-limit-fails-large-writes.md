# BUG-850: a small writer made large writes time out

**Finder.** An independent tester (a model) of the log's queue. No release has the bug.

**Symptom.** On a store of 5 MiB/s per connection, 3 of 13 upserts of 12.9 MiB had an unknown outcome while another client wrote single rows. One of those took 25.6 s. No row was lost.

**Cause.** A fix of [BUG-320](bug-320-write-window.md) limited a chunk to 1 s of measured bandwidth, and at least 24 MiB. That assumes a bandwidth that does not depend on the chunk's size.
Here each request became a chunk below the multipart threshold, whose single connection then kept the measurement low.

**Fix.** The limit is removed. A higher minimum would still lose throughput, because the number of parts grows with the chunk up to 60 MiB. Priority chunks remain.

**Result.** In two runs of the tester's case, no outcome was unknown, and the chunks had up to 51 MiB as in 3ce867e. The slowest small write took 7.0 and 7.5 s, against 7.3 s in 3ce867e.

**Test.** `TestSmallWriteDoesNotShrinkTheChunksOfABurst`. The test of the removed limit is deleted, and `TestStoreLatencyAloneCausesNoPriorityChunk` keeps its other assertion.

**Cost.** A small write can again wait for a chunk of 64 MiB. On a shared 20 MiB/s, BUG-320 measured 9.6 s for such a chunk, and waits of up to 6.1 s with the limit.
