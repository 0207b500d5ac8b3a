# BUG-3018: a backup of an outdated cluster record stated too low a generation

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** After a rollback of `cluster` to before `finalize`, the backup named a generation that cannot read its files.

**Cause.** As in [BUG-2018](bug-2018-a-backup-of-an-outdated-directory-was-empty.md).

**Fix.** The same comparison with the shadow.

**Test.** `TestBackupOfAnOutdatedRecordIsRefused`.

**Cost.** One GET.
