# BUG-407: A snapshot's lost tombstone file made every repair fail

**Finder:** an independent tester (a model) of the operator tools.

**Symptom.** After a purge or a split, each `repair --yes` failed with "object not found". The error also stopped the repair of other collections and of the logs.

**Cause.** The remedy also ran on the obsolete contents of the manifest, whose segments garbage collection had deleted.

**Fix.** Remedies change only the contents of live shards and of snapshots. A failed remedy is an entry of the result, and stops only its own collection.

**Tests.** `TestRepairOfASnapshotsTombstoneFileIgnoresPurgedContents`, `TestFailedRemedyHidesNoAppliedOne`.

**Cost.** None. Nothing remains.
