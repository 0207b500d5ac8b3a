# BUG-840: a bucket outage after large writes fails a shard's reads (partly open)

**Finder.** An independent tester (a model) of write bursts.

**Symptom.** Four clients sent 11 upserts of 24 MB to one shard on query nodes of 1 GiB, and the bucket was then paused. Reads failed as stale until it resumed, in 2 of 2 runs.

**Cause.** Above the limit of unflushed rows, a replica applied a batch only if the heap also had room for a copy of all of them, which a load might make. Otherwise it waited for a flush, which needs the bucket.

**Fix.** After a wait of 1 s, a batch needs room only for itself and for the columns that an append can reallocate, which excludes vectors. A load reserves its own copy.
If that does not fit, it is repeated with the manifest of a later flush, which leaves fewer rows to copy.

**Result.** No read failed in seven runs of that case, or in one with 16 upserts from eight clients.

**Tests.** `TestReplicaAppliesAcceptedWritesWithoutMemoryToCopyItsVectors` and `TestLoadWithoutMemoryToCopyUnflushedRowsWaitsForALaterFlush`.

**Cost.** The slowest Strong read of those runs took 1.3 s. A load can now wait for a second flush.

**Remaining.** Writes are acknowledged before a replica has them, so a burst can exceed its heap: with 18 such upserts and nodes of 600 MiB, reads still failed
(`TestKnownBugAcceptedWritesBeyondTheHeapFailReadsUntilAFlush`). Rows that consist mostly of strings still need room for a copy. A full fix needs unflushed rows on disk, or credits from the replicas. Neither was built.

**Spilled rows.** Since 0.8.0, a replica that has waited for a second moves its large vector columns and columns of variable width to [the cache disk](../search/memory-per-row.md#unflushed-rows), and so does a load.
With query nodes of 600 MiB, paused during 20 upserts of 24 MB and without a flush, a Strong count failed on 0.7.0's code (text, 1 run). It is now right for text and for vectors, with under 20 MiB of anonymous memory.
The first version failed for vectors: a batch fitted while it was awaited and was refused again with the copies of its read, which restarted the second. The wait now belongs to the batch's sequence.

The tests are `TestAcceptedWritesBeyondTheHeapAreReadWithoutAFlush`, which replaces the expected failure above, `TestBatchThatIsRefusedAgainAfterEachWaitIsSpilled` and `internal/query/shard/spill_linux_test.go`.
Keys, numbers, codes and growing term indexes stay on the heap, so a burst of those still fails reads until a flush (`TestKnownBugAcceptedKeysBeyondTheHeapFailReadsUntilAFlush`).

**A regression of 0.8.0, fixed in 0.9.0.** An independent tester (a model) of the fix filled the cache disk of a spilled replica while no flush was possible, and then raised the memory limit of the running process.
0.7.0 recovers then, but a spilled tail returned to the heap only with a load, so its reads kept failing. A load of over 16 MiB of spilled rows had the same mistake: it tried the heap only if the spill of its empty tail had failed, which writes nothing.

Both now copy the columns back to the heap when the disk has refused a write and the budget admits them. The copy is verified. The files stay until the next flush, because earlier views read them, and a second spill extends them instead of needing the space twice.
In the tester's case (125 MiB of vectors, a disk of 64 MiB), the count timed out before, and is now right with 222 MiB of anonymous memory; the control with a disk of 512 MiB still has 14 MiB (one run each).
The tests are `internal/role/query/full_cache_disk_test.go` and `internal/query/shard/spill_restoration_linux_test.go`. A replica whose disk has space is unchanged.
