# BUG-3601: the rebuild of a key index blocks writes below the row limit

Fixed in 0.9.0. 0.7.0 has the bug too.

**Finder.** An independent tester (a model) of memory, who suspected a regression of 0.8.0.

**Symptom.** Rows of 2 dimensions were inserted into one shard, on query nodes of 256 MiB, whose row limit is 10 million. A load then waited for memory without end, and the collection refused every write, deletes included.
Reads were right in the three runs that checked them. After a restart of the query nodes, all rows loaded, and writes succeeded.

| Build | Million rows at the refusal, in runs on a busy host |
| --- | --- |
| 0.7.0 | 7.3, 6.2, 5.95; the finder's 8.2, 8.25, 7.3 |
| 0.8.0 | 7.05, 8.25, 6.6, 6.0, 7.35 |
| 0.8.0 before the fix of BUG-3560 | The finder's 5.5, 7.9, 6.85 |

The ranges are the same, so these runs show no regression.

**Cause.** A shard's key index has room for a quarter more rows, and is then built again while the serving view retains the old one. The blocked loads asked for that table: 7 bytes per row, 40 to 56 MiB.
One blocked heap had 138 of its 144 MiB: 40 of the old table, 37 of delete marks, and most of the rest for the rows that the blocked load would release.
The row limit counts one table, as after a restart. The point of refusal depends on how many rows are unflushed when a rebuild is due.

A merge of all segments is worse: it needs new deletes and a new table beside the old ones, which is twice the 11 bytes per row that a restart needs.

**Options.**

| Option | Result |
| --- | --- |
| Count the second table in the row limit. | Not built. The limit would be 6.4 million rows, which four runs did not reach, and it would refuse rows that 0.7.0 accepts. |
| Reload a blocked replica. | Not built. All replicas of a shard block together, so a refusal of writes would become a failure of reads, unless the coordinator takes them in turn. |
| Add a further table for the new segments when the rebuild does not fit. | Built, and it passed the unit test. The cluster still blocked at 7.3 million rows, with no unflushed row, on a table for all of them: the wrong guess was that the blocked load is a flush. |
| Put the table on the cache disk. | Not built. Each lookup would need a checksum, or a damaged entry would lose a delete. |
| **Release the old table, and scan until the new one fits.** | Chosen. |

**Fix.** A load that has lacked memory for 2 s gets the memory of the current key index. It may then also swap without an index, and is repeated to build one once the old segments are released.
The peak is so two sets of deletes (8.2 bytes per row), or one and a table (10.8), which the row limit covers.

Without an index, a read by key, a batch of the log and a load's replay each scan the segments once, and build a table of only their own keys. So all three run their usual code, and a search among listed keys stays exact.
The executor's other fallback, a plain filter, would have made that search approximate.

A scan per batch could make a large replica stale, so the replica reports that it lags from one attempt before the release. If the load still fails after 10 s, the release was useless, and the replica indexes its current segments again for a minute.

**Result.** Three runs at 256 MiB reached the row limit, at 10.15 to 10.55 million rows, and deletes then worked. The host's load average was 60 to 140.
Two of them also sent upserts and deletes of single keys, and compared 1,138 Strong reads by key with a model: none differed. An insert waited up to 16.5 s, a read up to 8 s, and one read exceeded its 10 s.
In the last run, a `compact` of all rows at the limit was loaded too. The run before it ended 25 s after its `compact`, with that load still waiting.

**Cost.** None while loads fit, except one test of a flag per lookup and batch. On a nearly full node, each rebuild refuses writes for a few seconds, during which a read by key hashes every key of its shard.

**Tests.** `internal/role/query/key_rebuild_test.go`, which replaces the expected failure, and `TestReplicaWithoutKeyIndexAgreesWithLog`.

**Regression, never released.** An independent tester (a model) killed one of two query nodes. The other's first loads then took the memory of its released indexes, so its own collections refused even deletes for the remaining 80 s; 0.8.0 refused none.
The refusal now ends 12 s after the release. A replica that still lacks its index then scans for each batch, and refuses writes only if that makes it lag. Reads by key stay slow until memory is free.
`TestReplicaThatKeepsLackingMemoryForItsKeyIndexRefusesWritesOnlyAtFirst` had asserted the lasting refusal.
