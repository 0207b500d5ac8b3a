# BUG-2417: no backup above 32 MiB of schemas

**Finder.** An independent tester (a model) of the backups.

**Symptom.** Each `create` failed with the advice to drop snapshots that did not exist.

**Cause.** It held a snapshot of each collection at once, and the leader limits their records to 32 MiB.

**Fix.** At that refusal, `create` copies the files so far under its unfinished descriptor, drops its snapshots and continues. No server changed.

**Test.** `TestBackupHasMoreCollectionsThanTheLeaderAcceptsSnapshots`.

**Cost.** The snapshots of such a backup are further apart in time. A downgrade that ends in between fails it.
