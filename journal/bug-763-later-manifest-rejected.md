# BUG-763: a manifest that an operator had put back was taken for a rollback

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** After the faults of [BUG-124](bug-124-outdated-manifest-and-shadow.md), the documented remedy was rejected. `repair --yes` then restored the outdated manifest, and garbage collection deleted the last copy of 100 rows.

**Cause.** The outdated manifest had passed the first audit, so its shadow had the new epoch. Only other records were compared with the version that the leader had inherited.

**Fix.** A manifest is compared so too, while its collection has other blocking damage. A complete one stays, since the later version's files may be gone.

**Failed attempt.** The first comparison included the retired files, which the new leader's garbage collection had changed.

**Test.** `TestLateDeleteAfterARollbackOfAManifestAndItsShadowLeavesACopy` now applies the remedy too.

**Cost.** None.
