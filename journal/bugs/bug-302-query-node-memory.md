# BUG-302: large results, an import or a lost cache directory exhausted a query node's memory

**Finders.** Independent testers (models) of stress and of outside services.

**Symptom.** 40 queries of an 80 MB collection ended both replicas at 1.5 GiB, and an import of 590 MiB ended them at 600 MiB. A node whose
cache directory was removed, or whose file system refuses leases with `EAGAIN`, kept every later file in memory.

**Cause.** A proxy weighed a string as 64 bytes, and a node bounded no sum of results. Only the log's limit of 1 GiB bounded unflushed
rows. The cache took every error of the file system for a full disk, and its fallback had no limit.

**Fix.**

- A node measures a result above 128 KiB before it copies it, and counts it until it is sent. Without room, the read gives up its worker
  and its views, waits, and runs again. A refusal would fail REST programs, which do not retry.
- A proxy weighs a read again by the rows of its answers.
- A node limits its unflushed rows by its memory limit, and not by the free memory of its host, which other processes change. Near the
  limit it requests a flush. Above it, the larger replicas wait and report that they lag. Released coordinators know both messages.
- The garbage collector's headroom shrinks as the heap nears two thirds of the memory limit.
- The cache creates and locks its directory again, and needs no lease on its own download. Files in memory may take half of the limit.

**Tests.** `TestLargeResultsWaitUntilEarlierOnesAreSent`, `TestReadOfLongStringsIsWeighedByItsAnswer`,
`TestReplicaAtTheUnflushedLimitRequestsAFlushAndWaitsForIt`, `TestGarbageStaysWithinTheMemoryLimit` and
`internal/storage/filecache/disk_loss_linux_test.go`. `TestUnwritableDiskStillServes` and `TestDerivedBytesNeedNoDisk` removed the directory
to make writes fail. They now replace it with a file, and assert the same.

**Cost.** A read that waits selects its rows twice. A node with little memory causes smaller flushes and slows the writes of its logs.
Throughput was not measured.

**Margin.** In four runs, the import completed in 7 to 16 s, and the nodes mapped 440 to 589 MiB of their 600 MiB.

**Not covered.** Later fixes cover [merges](bug-302-merge-memory.md), [loads and waiting log records](bug-302-load-memory.md) and
[reads at the limit of unflushed rows](bug-730-reads-at-the-unflushed-limit.md).
