# BUG-2840: a leader's crash during a snapshot kept its files until an operator acted

**Finder.** The fault checker, and a review (by a model) of the limits of 0.6.0.

**Symptom.** Old files stayed, and so a conversion never ended. The checker had been changed to drop such snapshots itself.

**Cause.** An outdated directory shows an acknowledged snapshot as incomplete too, so the leader released none.

**Fix.** The audit completes an interrupted snapshot that has every shard, and releases one that lacks a shard, which no restore could use. It does neither on a damaged collection, nor if completing a snapshot of 0.6.0 would apply later removals. The checker's step is removed.

Releasing whatever the directory's shadow shows as incomplete was rejected: a rollback of both would delete an acknowledged snapshot.

**Tests.** `TestInterruptedSnapshotAndRestoreLeaveNothing`, `TestSnapshotThatAnOldDirectoryLacksKeepsItsFilesAndIsRecovered`.

**Cost.** A `create` that failed with `UNAVAILABLE` can appear in the list later.
