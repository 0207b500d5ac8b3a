# BUG-3019: a snapshot lacked rows that were refreshed before their TTL ended

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** A restore lacked rows that never expired.

**Cause.** The snapshot copied a cutoff or a TTL from after the flush that had fixed its rows, which lacked their refreshes.

**Fix.** [The lock of BUG-2007](bug-2007-snapshot-loses-moved-rows.md).

**Tests.** `TestSnapshotHasARemovalOnlyWithTheWritesThatPrecedeIt`.
