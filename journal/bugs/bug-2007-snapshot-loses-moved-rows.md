# BUG-2007: a snapshot lacked rows that had left a partition which was dropped during its creation

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** Restores had 0, 50 or 80 of 100 rows that existed at every moment.

**Cause.** The creation fixed the rows at its flush, and copied the record later. A drop has no log position, so it applied to rows that lacked the move. A lowered TTL and the advancing cutoff did the same to refreshed rows.

**Fix.** A creation holds a fair reader-writer lock of its collection from before the flush until it has copied the record. Drops of partitions and TTL changes share the lock, and take it before the editor's slot. The periodic swap skips a locked collection. The copy gets the cutoff of the creation's start.

Storing the earlier partition list instead would fail once a merge has omitted the rows. Repeating the snapshot after a change would fail most backups beside frequent drops.

**Tests.** `TestSnapshotLacksTheRemovalsThatFollowTheStartOfItsFlush`, `TestRemovalsWaitForASnapshotAndOtherChangesDoNot`, `TestRestoredSnapshotKeepsExactlyTheRowsThatWereLiveAtItsCreation`.

**Cost.** A drop of a partition or a TTL change waits for a running snapshot's flush, or times out without an effect.
