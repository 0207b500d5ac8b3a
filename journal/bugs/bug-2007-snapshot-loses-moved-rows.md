# BUG-2007: a snapshot lacked rows that had left a partition which was dropped during its creation

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** Restores had 0, 50 or 80 of 100 rows that existed at every moment.

**Cause.** The creation fixed the rows at its flush, and copied the record later. A drop has no log position, so it applied to rows that lacked the move. A lowered TTL and the advancing cutoff did the same to refreshed rows.

**Fix.** A creation flushes, and then takes a fair reader-writer lock of its collection until it has copied the record. If a removal has changed since before the flush, it flushes again. From the third flush on, a second lock holds back drops of partitions and shorter TTLs. A longer TTL never waits for a flush.
Drops of partitions and TTL changes share the lock, and take it before the editor's slot. The periodic swap skips a collection during a creation. The copy gets the cutoff of the creation's start.

The first version held the lock during the first flush. An independent tester (a model) showed that one upload of 45 s then made every drop and TTL change time out, which 0.6.0 answered in 0.1 s. Worse, 100 of 100 rows expired for good while the call that raised their TTL waited.

Storing the earlier partition list instead would fail once a merge has omitted the rows. Repeating it without the lock at the end would fail most backups beside frequent drops.

**Tests.** `TestSnapshotHasARemovalOnlyWithTheWritesThatPrecedeIt`, `TestRemovalsWaitForASnapshotAndOtherChangesDoNot`, `TestRestoredSnapshotKeepsExactlyTheRowsThatWereLiveAtItsCreation`.

**Cost.** Beside such changes a snapshot takes up to three flushes, and one more for each raised TTL. A drop or a shorter TTL during the third waits for it, or times out without an effect.
