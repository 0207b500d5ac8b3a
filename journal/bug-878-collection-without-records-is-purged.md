# BUG-878: a collection that has lost its directory entry and its records is purged

**Finder.** An independent tester (a model) gave the lead, and a developer (a model) examined it.

**Symptom.** The directory, a collection's record, its manifests and their shadows were deleted while no coordinator ran. `repair --yes` said "Saves every collection's rows" and then "no object is damaged". `list-dropped` was empty, and the four data files were gone 70 s later.

**Cause.** `ReconcileDirectory` takes an unlisted collection without complete records for the remainder of a creation or a purge.

**Partial fix.** If the collection's ID is above the directory's `last_collection_id`, the directory has lost it, so `ReconcileDirectory` copies its objects to `quarantine/` before it lists it for the purge. That covers every directory that `repair` creates empty. A failed copy lists nothing, and the next call skips the copied files. The remedy remains `WITH LOSS`: the collection itself and its unflushed writes are not recovered.

**Still open.** A directory from between the allocation of the ID and the collection's entry, with a lost record, is the same bucket state as an interrupted creation with files, or a late upload after a purge. Those files must be deleted, and a copy would keep purged rows, so they get none.

**Test.** `TestCollectionWithoutEntryAndRecordIsQuarantined` and `TestFailedQuarantinePreventsThePurgeAndResumes` fail without the fix. On a cluster with the symptom's damage, `quarantine/` had an identical copy of the collection's one data file after the purge. `TestKnownBugCollectionWithAllocatedIDAndNoRecordIsPurged` is the expected failure.

**Cost.** None for an intact bucket. For such a collection: two listings, one GET and one PUT per object, one file at a time in the leader's memory, and the space of the copies. No collection is created or purged until they are stored.
