# BUG-2018: a backup of an outdated directory was empty

**Finder.** An independent tester (a model) of earlier testers' leads.

**Symptom.** After a rollback of `directory`, `create` stored an empty backup as complete, and `prune --keep 1` deleted the good one.

**Cause.** `seguectl` read the record without its shadow, and an empty directory caused no call to the leader.

**Fix.** `create` compares the directory and the cluster record with their shadows, and refuses while the leader reports damage of either, or of `access`.

**Test.** `TestBackupOfAnOutdatedRecordIsRefused`.

**Cost.** One GET for each read of those records. No backup until the repair.
