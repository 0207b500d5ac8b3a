# BUG-803: after a repair with a loss, a keyed replay was acknowledged and not applied

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** `repair --yes` discarded a corrupt chunk. The application replayed its writes with the same idempotency keys. They succeeded, but 5 of 5 rows were absent and 2 of 2 deleted rows remained. a3fa6a5 has it too.

**Cause.** The log's owner kept the request IDs of the lost writes. It does so too after the removal of a segment, a tombstone file or a manifest.

**Fix.** Each remedy that loses writes first changes the collection's loss mark, and the request ID of an idempotency key includes that mark. A collection without a loss has no mark, so its IDs equal those of released proxies.

**Rejected.** To forget only the IDs of the lost chunk. A replay would then apply a lost write and drop a later, saved delete of the same row. It also does not cover segments.

**A regression.** The first version marked every collection of a repaired log, and each replacement of a tombstone file. An independent tester (a model) of the fix then duplicated rows of
collections that had lost nothing. Now a chunk's intact index selects the collections, and a tombstone file whose chunks are all in the log gets no mark.
The next tester found that a partly saved chunk then lost the request IDs of its unmarked collections. It keeps them (`TestPartlySavedChunkKeepsItsRequestIDs`).

**Second fix.** With the mark alone, the resend of a saved write applied twice. The record now keeps its last 64 marks, and a proxy first looks for a keyed write under each. If a log has it,
the call writes nothing and reports an unknown outcome, since that write may be saved or lost. The remedies of one kind share one mark.

**Tests.** `TestKeyedResendAcrossARepairWithALossWritesNothing` runs real processes, and fails without the second fix. Also `TestKeyedWriteFromBeforeALossIsNeitherAppliedNorAcknowledged`,
`TestIntactIndexNamesTheCollectionsThatARepairAffects`, `TestOnlyARepairThatLosesWritesChangesTheLossMark` and `TestRemovalOfSeveralSegmentsChangesTheLossMarkOnce`.

**Cost.** A replay needs new keys. Each keyed write to a collection that has had a loss takes one more lookup per former mark and log, permanently. Released proxies and these do not recognize each other's keyed writes to that collection.

**Third fix.** An independent tester (a model) of the fix showed that a proxy without the leader never learned the mark. It acknowledged a replay without its rows, and its resend restored a deleted row.
The mark had changed only the collection's record. A swap of the directory and a barrier now follow it: before a collection's remedy, after a log's, and in the background after a failure (`TestDirectorySwapAndBarrierFollowEachLossMark`).
Proxies can still differ until that barrier, which a damaged log delays. Each mark costs one swap and one barrier, or up to 3 s beside a damaged log.

**Retest.** An independent tester (a model) did not reproduce the disagreement before the barrier in 580 resends during 4 repairs. With log owners of fe14de3, a resend through a proxy without the leader
restored deleted rows in 1 of 2 runs, probably because those owners answer no barrier. That belongs to BUG-123: the manual requires their restart before a repair.
