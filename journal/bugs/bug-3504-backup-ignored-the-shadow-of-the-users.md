# BUG-3504: a backup took missing or outdated users without a notice

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** In the seconds before the proxies restored a lost or rolled-back `access` object, `backup create` succeeded with no users, or with a dropped one.

**Cause.** It copied that object alone.

**Fix.** It reads the users as the proxies do, with their shadow. Without an intact copy it fails with `catalog.ErrDamaged`, which `TestBackupOmitsOnlyACorruptRecordThatIsOptional` now expects in place of `format.ErrCorrupt`.

**Test.** `TestBackupTakesTheUsersFromTheShadowOfAMissingOrOutdatedRecord`.

**Cost.** One GET.
