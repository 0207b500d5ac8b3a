# BUG-404: a search iterator expires without need

**Finders:** independent testers (models) of reads and of the documented limits.

| Symptom: `the search iterator has expired` after one write and | Cause | Fix |
| --- | --- | --- |
| A rolling restart | Only one replica had the view. | The token has each shard's end sequence, and a replica restores the view from its rows' positions and tombstones. The fingerprints decide whether that has succeeded. |
| An overload | The page went to another replica. | That replica restores the view. If it cannot, the page gets `UNAVAILABLE`. A first page does not leave an overloaded node. |
| 4,096 other iterators | A limit on the number of views | Only the limit on their bytes remains. |
| One node's restart after a flush or a compaction has dropped a row of the view | No replica can restore that view. | After a first page, the proxy has a second replica retain the view. A node marks a view that it has rebuilt. If the fingerprints differ, the proxy asks the other replicas of those shards. |

**Result of the last fix.** With 4 shards on 3 nodes, all rows replaced, a compaction, and one node restarted or killed, 11 of 16 iterators of both pymilvus protocols expired before, and none after.
When all three nodes restarted in turn, all 8 expired in both cases.

**Renewal.** Each accepted page now renews the copy, which used to last 10 minutes, and a restarted second replica restores it. Twelve iterators read pages while one node restarted, all rows were
replaced and compacted, and the other node restarted. Four expired before, and none after. The tests are `TestLaterPageRenewsTheCopyOnTheSecondReplica` and `TestOnlyAnAcceptedPageRenewsTheCopyOfItsView`.
Each page costs one more read, without a scan.

**Rejected option.** Giving the Go SDK the longer token is unsafe: it returns no timestamp, so a proxy of a3fa6a5, which cannot parse
that token, would silently continue on the current rows.

**Tests:** `TestOtherReplicasRestoreTheViewOfTheFirstPage`, `TestPageFromAnotherViewIsRestoredOrRefused`, `TestOnlyALaterIteratorPageLeavesAnOverloadedNode`,
`TestThousandsOfIterationsDoNotEvictAView`, `TestSecondReplicaRetainsTheViewThatTheFirstLoses`, `TestOnlyTheViewsOfLaterPagesAreRebuilt`, `TestPageComesFromTheCopyOfALostView`.

**Cost.** A restoration reads the shard's positions and tombstones, and keeps one bit per row. Each iterator costs a second replica a pass over the matching rows, and the memory of the view.
A page from the copy takes three or four scans. None of that was measured.

**Remaining.** An iterator that has lost both views still expires if a flush or a compaction has dropped one of its rows, which steady upserts make likely.
`TestKnownBugRestartedReplicaCannotRestoreAViewAfterACompaction` shows it. The first iterator protocol carries no sequences, so it expires with both views after any change of the matching keys or vectors.

**Keeping a view through compaction.** We tried this only in the test fixture of the shard package, with real files and replicas, but without a coordinator or a worker.

| Maintenance after two rows of the view were replaced | A new replica restores the view |
| --- | --- |
| One flush | No |
| A flush that ends at the view's sequence, and a second one | Yes |
| Those, and an ordinary merge | No |
| Those, and a merge that keeps the replaced rows and applies no later tombstone | Yes |

The stored formats therefore suffice. It was not built: each iterator would force a flush, and the leader would have to learn its sequence before the next one starts. No client reports an iterator's end, so
replaced rows would stay for 10 minutes after each page, and 1.5 of them per live row [refuse a collection's writes](../../docs/internals/compaction.md#debt-and-backpressure).

**A longer token for the Go SDK.** We looked for one that a3fa6a5 still understands. Its `findHandle` passes all text after the prefix to `strconv.ParseUint`, which admits only leading zeros and the
letter case beside the 64 bits. That cannot hold a sequence for each shard. Issuing the long token only while `Routing.proxy_features` shows no released proxy would still give an iterator other rows,
instead of an error, if a rollback began between its pages. Neither was built. Once a3fa6a5 could no longer run beside this release, Go got the long token (`TestIteratorOfTheGoSDKSurvivesALostView`).

**Planned operations (0.7.0).** A rolling restart ended Node's iterator after 40 of 2,000 rows. A drain permit and the end of a move now wait for the last copy of a running iterator's view;
see [retained views](../search/retained-views.md). The tests are `TestPermitWaitsForTheLastViewOfARunningIterator`, `TestSourceOfAMoveStaysForTheLastViewOfARunningIterator` and
`TestOnlyTheViewOfARunningIteratorIsReported`. An iterator can still expire after two crashes, under memory pressure, beside nodes of 0.6.0, or after a wait of 10 minutes. So can one that
pauses for over a minute during the restarts.

**Crashes in turn (0.9.0).** An independent tester (a model) saw 37 iterators expire in runs with many crashes, and did not trace them. We repeated that on two query nodes, which were killed alternately for 200 s under upserts and a flush every 2 s.

| Crashes during the iterator | The other node was down at its first page | Right | Expired |
| --- | --- | --- | --- |
| 0 | Either | 117 | 0 |
| 1 | No | 145 | 0 |
| 1 | Yes | 21 | 116 |
| 2 | Either | 5 | 206 |

None returned wrong keys, and each expiry needed an outage of both nodes. The third row was not documented: a node that returns after a flush cannot build the copy, however long the iterator then runs. The row of BUG-3545 now says so.

**What a fix needs.** Once a flush has dropped a replaced row and its files are collected, that row exists only in the retained views. If every node with one crashes, no fix can return it without
keeping such rows in the bucket, which is the rejected option above. For crashes in turn, one option is left, and it was not built:

| Step | What it needs |
| --- | --- |
| The proxy notices that a renewal has other fingerprints | Nothing new: it now discards that response. |
| The node with the view returns its rows that were written since | A new kind of read. The result can be the whole shard, so it needs pages and a memory budget. |
| The other node adds them to its restored view | A part that is neither a segment nor the tail, with the term indexes of the filter. A view has no such part, and the executor takes its last part for the tail. |

It would also end most of BUG-3545. Until then, each of these cases is an error of the server, and no page has other rows.
