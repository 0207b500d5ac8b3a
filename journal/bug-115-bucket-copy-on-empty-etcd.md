# BUG-115: a cluster started on a copy of its bucket

**Finder.** An independent tester (a model) of the documented limits.

**Symptom.** With an empty etcd and the `--s3-bucket` of a backup, the cluster served the backup's rows and acknowledged writes there.
A node with the live bucket was refused as the copy.

**Cause.** Only etcd held the bucket's name, so the first node of an empty etcd defined it.

**Fix.** A node stores the object `bucket-names/NAME`. A node without a witness exits with 77 if the bucket has such objects, and none
with its own name. The name is in the key, so damage to the content changes nothing. A node that a witness confirms adds its name, which
keeps aliases of one bucket usable. A deliberate move omits or deletes the objects.

A second object records each location: a hash of the endpoint, and the store's modification time of the name's object. Another endpoint of the same
store changes only the first, and a restore in place only the second. A node without a witness is refused if it shares neither with any recorded location.

**Tests.** `TestACopyOfTheBucketIsRefusedOnAnEmptyEtcdUntilItsNameIsDeleted`, `TestCopyAtAnotherEndpointIsRefusedUntilAWitnessConfirmsIt` and
`TestBucketIsAcceptedAfterARestoreInPlaceAndThroughAnotherEndpoint`.

**Cost.** One listing per start, and one object per name and per location, which released nodes ignore.

**Rejected.** Refusing every unknown endpoint would stop a cluster whose store has only changed its address.

**What remains.** While no other node runs, three kinds of copy pass. One that was taken before a node of this release had started has no trace of its origin.
One at the same endpoint equals a restore in place. A replica with the same name and modification times answers every request as another endpoint of the original
does, and a stopped cluster has no node that could compare the two. `TestKnownBugCopyWithTheSameNameAndModificationTimesIsAccepted` shows the last.
