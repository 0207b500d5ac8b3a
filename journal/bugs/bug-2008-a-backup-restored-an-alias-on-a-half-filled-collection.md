# BUG-2008: a backup restored an alias on a half-filled collection

**Finder.** An independent tester (a model) of the backups.

**Symptom.** An alias had 1,000 rows before, during and after `backup create`, and 100 after the restore. The collection that had the others was absent.

**Cause.** The last directory was paired with the first snapshots.

**Fix.** A snapshot counts only for the names that its collection had in the directory before it and in each later one; otherwise it is taken again. A collection that is dropped after its snapshot keeps its name if that is free. One that is dropped before it is reported, and the collections of that moment become required, since its rows may have moved there. See [the decision](../control/backup-faults.md).

**Test.** `TestCollectionThatGetsANameDuringABackupHasItsRowsOfThatTime`, `TestRowsThatMoveToANewCollectionBeforeTheirSnapshotAreInTheBackup`.

**Cost.** One more snapshot for each changed name. A name that moves in 10 rounds in a row fails the backup. A name that moves away and back between two reads of the directory is not seen.
