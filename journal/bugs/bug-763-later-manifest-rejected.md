# BUG-763: a manifest that an operator had put back was taken for a rollback

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** After the faults of [BUG-124](bug-124-outdated-manifest-and-shadow.md), the documented remedy was rejected. `repair --yes` then restored the outdated manifest, and garbage collection deleted the last copy of 100 rows.

**Cause.** The outdated manifest had passed the first audit, so its shadow had the new epoch. Only other records were compared with the version that the leader had inherited.

**Fix.** Whatever their order, a stored manifest that has all its files replaces a copy that lacks one, if it has the same writes and snapshots. Otherwise `repair` reports a divergence, as for other records, while its
collection has other blocking damage. A complete copy stays, since the later version's files may be gone.

**Failed attempt.** At first manifests were accepted like other records. An independent tester (a model) of it showed that it failed after one more change of leader, because the inherited version is only in memory.

**Tests.** `TestLateDeleteAfterARollbackOfAManifestAndItsShadowLeavesACopy`, `TestLaterManifestWithoutItsFilesDoesNotReplaceTheCopy` and `TestNextLeaderAcceptsTheLaterManifestAfterALateDelete`.

**Cost.** While a manifest is rolled back to a version with the same flush sequence, each claim reads one byte of each file.
