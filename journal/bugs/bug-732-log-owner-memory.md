# BUG-732: an import exhausted the memory of the stream nodes

**Finder.** A developer (a model), while looking for the cause of BUG-302 in other roles.

**Symptom.** With `RLIMIT_DATA` at 600 MiB, an import of 200,000 rows of 768 dimensions ended both stream nodes, one of them in a flush.

**Cause.** Each log could have 1 GiB unflushed and a tail of 512 MiB on any node, and a flush holds about five copies of its records.

**Fix.** An owner's unflushed records may take a twelfth of its heap's limit. Above that, each log with more than an equal share refuses writes, and is flushed at once. The tails follow the same limit.
A flush itself does not wait for memory, because nothing else would free any.

**Result.** That import, one of 3 million rows of 8 dimensions and one into a single shard completed, once each. The nodes mapped at most 548 MiB.

**Test.** `TestOwnerBoundsItsUnflushedRecordsAndItsTailByItsMemory`.

**Cost.** An owner with less than 12 GiB per log refuses writes before 1 GiB is unflushed, so it outlasts a shorter outage of the flushes. A collection that cannot be flushed fills that limit sooner. Throughput was not measured.

**Remaining.** Queued requests are [BUG-812](bug-812-queued-writes-end-a-log-owner.md).

**Flushes in parts.** A node that took over, or flushed, the logs of a larger node could get more records than it can flush. A flush now ends after the chunk with which it reaches a twelfth of the memory, and the leader commits that end.
Only a leader that knows this permits it, and only to a worker with the feature `partial_flushes`. Later flushes of a pipeline then fail, and are planned again. The tests are `TestFlushAboveTheMemoryLimitEndsEarlyAtAChunk` and `TestFlushThatEndsEarlyIsContinued`.

**In a coordinator outage.** With both coordinators killed, an owner of 600 MiB refused writes after 14,300 rows of 768 dimensions, or 41 MiB. A Strong count had every row, and writes resumed
0.5 s after the coordinators' restart began. That is the documented backpressure, and a higher limit would exhaust the node in the next flush, so it is unchanged.
