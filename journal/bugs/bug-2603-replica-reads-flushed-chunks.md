# BUG-2603: a replica read log chunks whose rows it had

**Finder.** The full-size run of 0.6.0, and an independent tester (a model) who reduced it to a case.

**Symptom.** A replica whose shard was flushed during its first load read about 2,000 chunks from the bucket, for 8 s, before it served.

**Cause.** The follower kept its own position, and only a trim made it skip. The owner had evicted those chunks at the flush, because it counted their retention from their commit.

**Fix.** A load whose flush sequence is beyond the follower's position cancels `Follow`, which starts again at the replica's end. That also covers a replica that lags across a flush. The owner keeps a chunk for 5 s after its flush.

A skip used to reset the check for replaced chunks, although the deletes of the chunks before it stay applied. The check now keeps the range before the skip.

The first version of the fix dropped a delivery's error that coincided with a skip. After a refusal for memory, the replica would then have stayed marked as full. That was found by reading, before any release.

**Tests.** `TestSkipHidesNoErrorOfADelivery`, `TestReplicaSkipsTheChunksThatALaterManifestSupplies`, `TestTailKeepsAnOldChunkForTheRetentionAfterItsFlush`, `TestFenceIsFoundAmongTheChunksBeforeASkip`.

**Cost.** An owner's tail has up to 5 s more of flushed chunks, within its existing limit. Each skip reopens the node's stream of that log.
