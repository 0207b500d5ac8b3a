# BUG-2020: a late DELETE of prune damaged the next backup

**Finder.** An independent tester (a model) of the backups.

**Symptom.** A DELETE timed out, its repetition succeeded, and the first arrived after the next backup had stored that file again.

**Cause.** A key was used again while its DELETE could still arrive.

**Fix.** Such a key is recorded as retired before the repetition, and a later backup stores the file under another key. `--break-lock` retires each file that no complete backup has. The name of a backup whose DELETE failed is refused. See [the decision](../control/backup-faults.md).

**Test.** `TestLateDeletionOfAFileDamagesNoLaterBackup`, `TestNameWhoseDeletionMayStillArriveIsRefused`, `TestLateDeletionOfTheLockAdmitsNoCreation`.

**Cost.** A backup with such a file has descriptor version 2, which an earlier `seguectl` lists as damaged. It then deletes no file.
