# BUG-302: an import ended query nodes under RLIMIT_DATA

**Finder.** An independent tester (a model) of the [limits of a load](bug-302-load-memory.md).

**Symptom.** An import of 1.5 million rows of 128-d into 16 shards ended query nodes at 600 MiB in 4 of 5 runs, mostly in `readTail`. It needs nodes that lag: we saw no crash in six plain runs, but
crashes with nodes that were paused for 0.7 s of every 1.7 s, or that shared one core.

| Cause | Fix |
| --- | --- |
| Reads from owners had one limit per log, which ignored two of gRPC's three copies. | The logs share one limit, which counts the copies. Each has an equal share, so that an unresponsive owner leaves room. |
| A push had no limit until it was decoded, and can have a whole chunk. | The follower states a limit in the stream's metadata. The owner skips a larger batch, and each replica reads its part later. |
| A batch from the bucket had 32 MiB, and no limit was lower. | Both follow the memory limit, down to 12 MiB. |
| The free parts of the heap count towards `RLIMIT_DATA`. | Garbage, indexes and unflushed rows leave a quarter to them. A large index reads the mapped size afresh. |
| The collector's percentage is one cycle old. By its trace, one of 187% met a live heap that had grown from 69 to 183 MiB. | The runtime also has a soft limit. |
| The download of each small file mapped 4 MiB outside the heap, over 100 MiB in all. | A small part has a buffer of its own size. |

**Insufficient attempts.** Nodes still crashed with the first fix, and with the first three. With the first five, 10 imports passed, but one of two with concurrent searches crashed.

**Result.** With concurrent searches, no node crashed in 8 runs, five of them plain and the others with pauses or on one core. The nodes mapped 382 to 520 MiB. Two runs at 450 MiB passed too.
With pauses or on one core, up to three searches per run exceeded their timeout of 5 s.

**Tests.** `TestBuffersOfSmallFilesStayWithinTheDownloadLimit`,
`TestBatchesFromTheOwnersOfAllLogsShareALimit`, `TestOwnerPushesNoBatchAboveTheLimitOfItsFollower`, `TestBatchFromTheBucketEndsAtTheRecordLimit`,
`TestBudgetReservesMemoryForFragmentationUnderADataLimit` and `TestHeapGoalStaysWithinTheLimitWhenTheLiveHeapGrowsInOneCycle`. `TestUndeliveredBatchesOfRangeReadsShareALimit` now leaves room for the
copies of its four batches, and asserts the same.

**Cost.** The plain import took 12 to 40 s, and 9 to 13 s before, on a machine with a high and varying load. A node reads fewer batches at once. Under `RLIMIT_DATA` it omits indexes, and stops applying the log, at a
quarter less heap.

**Uncounted lists.** The limit of unflushed rows omitted their vector index, whose lists each have room for 32 rows. It now counts them (`TestUnflushedBytesIncludeTheListsOfTheVectorIndex`),
so a node with little memory requests flushes earlier. The table has imports of 3 million rows of 8-d into 16 shards, at 300 MiB.

| Counted | Runs with a crash |
| --- | --- |
| Only the rows | 6 of 6 |
| Also the lists | 1 of 5 |
| Also the unused parts of their chunks | 0 of 3. Not kept: up to 2 MiB per replica could refuse the writes of many small collections. |

**Concurrent batches.** Replicas that applied batches concurrently all counted on the same free memory. Each now reserves its batch, with 32 bytes per key
(`TestConcurrentBatchesCountTowardsTheUnflushedLimit`), and [a load reserves its copy](bug-840-reads-without-a-flush.md) of the unflushed rows. The table has the same import, on a shared machine.

| Limit | Runs with a crash, before | After | Thousand rows/s, before | After |
| --- | --- | --- | --- | --- |
| 600 MiB | 0 of 1 | 0 of 1 | 216 | 211 |
| 300 MiB | 2 of 3 | 0 of 3 | 170 to 190, or a timeout | 117 to 145 |
| 250 MiB | 3 of 3, with only the load's reservation | 2 of 4 | Timeout after 30 s | The same |

**Remaining.** At 250 MiB, that import can still end a node (`test/knownbugs/cases/import_ends_query_node_at_low_data_limit.py`), and at 300 MiB a node has mapped its whole limit. A released owner ignores the limit of pushes. A read has at least the shard's records of one chunk, up to 64 MiB.

**With spilled rows.** That import at 250 MiB still ended a node in 2 of 13 runs of 0.8.0. Its rows have 32 bytes of vector, so most of their memory is keys, history and lists, which are not spilled.
Six of the runs recorded the nodes: they mapped 87 MiB when idle, and up to 229 MiB after 2 million rows, when the import reached its timeout. None of those six crashed, so the allocation that fails is unknown.

**A smaller limit of unflushed rows.** A heap profile of that import had 119 MiB live, of which about 65 were unflushed rows. Their limit was never below 32 MiB, and with spare capacity they take twice their counted size.
With 20% of garbage and the 87 MiB of an idle node, that is the whole limit. Since 0.9.0, the 32 MiB are at most a fifth of the heap that such rows may fill: 15 MiB at this limit, and unchanged from 425 MiB on (`TestUnflushedRowsAndTheirCopyFitTheHeapOfASmallNode`).
These runs had a timeout that lets the import finish, three at a time on a host with a load average of 100 to 290.

| Limit, rows | Runs with a crash, before | After | Mapped MiB, before | After |
| --- | --- | --- | --- | --- |
| 250 MiB, 3 million | 2 of 9 | 0 of 9 | 227 to 251 | 215 to 233 |
| 250 MiB, 8 million | Not run | 1 of 1 | | |
| 200 MiB, 3 million | Not run | 5 of 5 | | |
| 300 MiB, 13 million of 2-d in one shard | 1 of 1 | 1 of 1 | | |

The import took 53 to 68 s, and about 45 to 65 s before. So the bug stays, and its expected failure now has 200 MiB and that timeout; with 30 s, two runs ended before a crash. Loads may fill 90% of the heap, which leaves nothing for garbage and fragmentation under `RLIMIT_DATA`.
A lower share would refuse rows that earlier releases load, [as it did once](bug-302-load-memory.md).
