# BUG-302: loaded segments and waiting log records exhausted a query node's memory

**Finder.** A developer (a model), while testing the first fix of BUG-302.

**Symptom.** With `RLIMIT_DATA` at 600 MiB, imports ended both query nodes at 2 to 4 million rows of 8 dimensions.

**Cause.** Nothing bounded the key indexes, the merged tombstones or the node indexes. Log records had limits only per shard.

**Fix.**

- Each large allocation of a load is admitted against the measured heap, so retained memory needs no accounting.
- Merged and scalar indexes only save time. They are omitted above 40% of the heap's limit, and dropped when a load needs their memory.
- A load that does not fit below 65% changes nothing, reports the error and is repeated. The replica serves its earlier manifest and the log meanwhile.
- Pushed records have one limit per process. A consumer beyond it reads the gap. Fetched records count until they are delivered.
- A replica that waits for memory ends its `Follow`, and holds no records.

**Failed attempt.** With 45% and 70%, and unflushed rows admitted up to the latter, a node crashed at 10 million rows. It had 350 MiB resident, and had mapped all 600 MiB, because the
runtime never unmaps a fragmented heap. Garbage now leaves room for the runtime's own mappings, and a large optional allocation must fit into what is unmapped.

**Withdrawn attempt.** Writes were refused once the manifests' estimated demand exceeded half of the 65%, so that a restarted node could load all that was stored. An independent tester (a model) of capacity showed
that a cluster which a3fa6a5 serves became read-only, and that tombstones which no trigger merges kept the refusal up. It also refused deletes, because a route has one flag for all writes.

**Result.** In a run with that refusal, the nodes took 9.8 million rows, and none of 695 searches failed. The nodes mapped 504 and 532 MiB. Both were then killed, and served all rows under the same limit.
In one run without it, both nodes took 10 million rows, and one crashed before 12 million. The other had mapped 613 MiB with 347 MiB resident, so fragmentation is the probable cause. That run was not repeated.

**Tests.** `internal/query/shard/budget_test.go`, `internal/storage/wal/pending_memory_test.go`, `TestLoadWaitsForMemoryWhileReadsContinue`,
`TestStoredRowsThatFitCauseNoBackpressure` and `TestBudgetCollectsGarbageWaitsAndRefuses`.

**Cost.** Without its indexes, the search p99 in that run was 63 ms. A node near its limit collects garbage more often. Throughput was not measured.

**Remaining.** A node that cannot load a flush takes writes up to its limit of unflushed rows, and cannot load that flush after a restart either (`TestKnownBugWritesContinueBeyondWhatARestartCanLoad`). It then reports that.
The demands are estimates. Decoded columns that a full disk cannot hold, and the regions of an index, count only from the next allocation on.
Files in memory are outside the heap, and have their own limit of half the memory.

**Limit of a load.** An independent tester (a model) of this fix found a shard that the second release loads at 400 MiB, and that was refused for good at 65% of the heap's limit.
A load may now fill 90% (`TestStoredRowsLoadWhenTheHeapHasNoCapacityForUnflushedOnes`), so it protects less against a fragmented heap.

**Tombstones in parts.** Their merge made a first load need about three times the memory that the rows retain. A load now halves the part that it merges after each refusal, down to a 64th, and
reads its keys once per part (`TestTombstonesThatExceedTheBudgetAreAppliedInParts`). The merge no longer overlaps the decoding of the segments; that was not timed, and no cluster was restarted at this limit.

[Another entry](bug-302-import-memory.md) covers the crashes in that tester's import.

**Row limit.** Since 0.8.0, a node reports `is_at_row_limit` once its first loads would take 80% of the heap that loads may have: 12 bytes per stored or unflushed row, and 8 more per term index.
The first version added the largest build of a term index. An independent tester (a model) of memory showed that one segment of 56,000 sparse rows then made nodes of 1 GiB refuse all inserts, although further rows do not enlarge that build (`TestLoadEstimateOfSparseRowsIsIndependentOfTheirTerms`).
If every serving replica of a shard reports that, proxies refuse the collection's inserts and upserts. It differs from the withdrawn attempt in three ways. Its threshold is 72% of the usable memory instead of 32%, it counts no tombstones and no optional index, and it admits deletes.
A node between 72% and 90% took rows before, without any index, and is now refused them. Coordinators and proxies of earlier releases ignore the report. `TestNewRowsAreRefusedBeforeARestartCannotLoadThem` replaces the expected failure;
`TestRouteIsAtTheRowLimitOnlyWhileEveryReplicaOfAShardIs` and `TestCollectionAtTheRowLimitAcceptsOnlyDeletes` cover the rest of the path.
With 4.85 million rows and query nodes restarted at 150 MiB, every row loaded, an insert was refused, deletes worked, and the insert succeeded after their compaction (one run). During an import at that limit, the loads were refused first, at 2.9 million rows, because the unflushed rows had half of the heap; a restart ended that.

Six collections of about 400 to 640 MB, with vectors, strings, JSON, arrays, sparse vectors and BM25, were each filled, merged, given four long defaults, deleted from and restarted under an `RLIMIT_DATA` of 600 MiB, once and without a crash.
