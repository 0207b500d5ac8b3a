# BUG-730: a replica at the limit of unflushed rows refused reads

**Finder.** A review (by a model) of the promise on outages. It is a regression of the fix of BUG-302. An independent tester (a model) of the runbooks reproduced the third symptom.

**Symptom.**

- With both coordinators killed and query nodes of 600 MiB, the cluster accepted 195,500 rows, and then failed reads as stale.
- An import on a store of 6 MiB/s per connection, into nodes of 1 GiB, failed 26 of 862 searches.
- A damaged collection with most of the unflushed rows stopped the reads and writes of an intact one.

**Cause.** At the limit, a replica stopped applying the log, and only then asked the coordinator to refuse writes. It counted on flushes of the largest collections, also if they failed.

**Fix.** At the limit, a replica has writes refused and goes on applying the accepted ones, as long as the heap has room. After a wait of 1 s, it takes the memory of the node indexes.
Its node also tells the log's owner, in the metadata of a read index request. An owner without a coordinator then refuses writes. Every replica above an equal share requests its own flush.

**Result.** In the outage, writes were refused after 18,000 rows, and none of 382 searches failed. On the slow store, none of 2,248 failed.

**Tests.** `TestReplicaAtTheUnflushedLimitRefusesWritesAndAnswersReads`, `TestFullReplicaCausesBackpressureWithoutACoordinator` and
`TestLargestCollectionThatIsNotFlushedDelaysNoOtherFlush`.

**A wrong test.** The original `TestReplicaAtTheUnflushedLimitRequestsAFlushAndWaitsForIt` had chunks that take 5 MiB, and a limit of 2 MiB. It required both causes of this bug:

| It required | Why that is wrong |
| --- | --- |
| The replica stops applying the log, although its heap has room. | It becomes stale, and fails reads. |
| At 2.5 times the limit, the replica neither requests a flush nor lags until another batch arrives. | Writes are then refused only once it has stopped. |

Restoring either behavior fails `TestReplicaAtTheUnflushedLimitRefusesWritesAndAnswersReads`. Two tests with a full heap and the original delays replace it. One has its name and its assertions, at a limit
of 7 MiB, which one chunk does not exceed. `TestReplicaWhoseAwaitedBatchExceedsTheUnflushedLimitLagsUntilTheNextFlush` has its chunks and its limit, and requires the lag above that limit.

**Cost.** Without a coordinator, one full replica stops the writes of its whole log.

**Remaining.** An owner of an earlier release ignores the request. An owner notices a missing coordinator after 1.5 s. A replica becomes stale if the writes of that time exceed its heap.
