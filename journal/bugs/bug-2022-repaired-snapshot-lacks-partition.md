# BUG-2022: a repaired snapshot lacked the partitions that were dropped since

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** After the loss of the directory and its shadow, `repair` said "loses nothing", and the restore had 10 of 110 rows.

**Cause.** Only the directory had the snapshot's record, so the repair used the current one.

**Fix.** The last manifest that a creation swaps also stores the partitions, the TTL, the cutoff and the time (`Manifest.snapshot_removals`). The last one, because a row can move into a new partition until then. For a snapshot of an earlier release, the remedy now reports a loss if the record removes any row.

The field is not in `ShardContents`, which a restore copies and workers of 0.6.0 check for unknown fields.

**Tests.** `TestRecoveredSnapshotHasTheRemovalsOfItsCreation`.

**Cost.** One manifest has a copy of the partition list for each snapshot.
