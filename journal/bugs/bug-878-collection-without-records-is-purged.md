# BUG-878: a collection that has lost its directory entry and its records is purged

**Finder.** An independent tester (a model) gave the lead, and a developer (a model) examined it.

**Symptom.** The directory, a collection's record, its manifests and their shadows were deleted while no coordinator ran. `repair --yes` said "Saves every collection's rows" and then "no object is damaged". `list-dropped` was empty, and the four data files were gone 70 s later.

**Cause.** `ReconcileDirectory` takes an unlisted collection without complete records for the remainder of a creation or a purge.

**First fix.** If the collection's ID is above the directory's `last_collection_id`, the directory has lost it, so `ReconcileDirectory` copies its objects to `quarantine/` before it lists it for the purge. That covers every directory that `repair` creates empty. A failed copy lists nothing, and the next call skips the copied files. The remedy remains `WITH LOSS`: the collection itself and its unflushed writes are not recovered.

**Second fix.** A directory from between the allocation of the ID and the collection's entry, with a lost record, is the same bucket state as an interrupted restore, or a late upload after a purge. The first fix gave those files no copy, because it would keep purged rows for good. They now get one in `quarantine/expiring/`, which the leader deletes after `--drop-retention`. The copy of a collection that is certainly lost does not expire, and has another prefix, so that a late upload under its ID cannot make it expire.

| Option | Why not |
| --- | --- |
| Copying in `ReconcileDirectory`, as for the first case | A leader's crash during a large restore needs no damage, and would block every creation until the partial restore is copied. The sweep copies instead, and the collection stays unlisted until then. |
| Leaving the files in place for the retention, without a copy | Cheaper, and a restored record would bring the collection back. But a leader of d58eb88 purges them at once, and `collections/` would keep unreferenced files of an old format after a conversion. |

**Test.** `TestCollectionWithoutEntryAndRecordIsQuarantined` and `TestFailedQuarantinePreventsThePurgeAndResumes` fail without the fix. On a cluster with the symptom's damage, `quarantine/` had an identical copy of the collection's one data file after the purge. `TestCollectionWithAllocatedIDAndNoRecordIsPurgedOnlyAfterItsCopy` and `TestOnlyTheCopyOfAnAllocatedIDExpires` cover the second fix.

**Cost.** One listing a minute for an intact bucket. For such a collection: two listings, one GET and one PUT per object, one file at a time in the leader's memory, and the space of the copies. No collection is created or purged until the copies of the first case are stored.
