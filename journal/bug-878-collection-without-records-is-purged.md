# BUG-878: a collection that has lost its directory entry and its records is purged

**Finder.** An independent tester (a model) gave the lead, and a developer (a model) examined it.

**Symptom.** The directory, a collection's record, its manifests and their shadows were deleted while no coordinator ran. `repair --yes` said "Saves every collection's rows" and then "no object is damaged". `list-dropped` was empty, and the four data files were gone 70 s later.

**Cause.** `ReconcileDirectory` takes an unlisted collection without complete records for the remainder of a creation or a purge.

**Partial fix.** The remedy and the manual now say that such a collection is purged, and to restore its records first. No fix of the purge was attempted: a late upload after a real purge also leaves files without records, and those must be deleted.

**Test.** `TestKnownBugCollectionWithoutEntryAndRecordIsPurged`, an expected failure. No test checks the remedy's text.

**Cost.** None.
