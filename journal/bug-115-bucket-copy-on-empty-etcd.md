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

## A replica with equal modification times

On an empty etcd, a cluster started on a `cp --archive` of its store at another endpoint, and answered with 3 of 6 acknowledged rows. The modification time now identifies the bucket only if etcd has
the bucket's name. All ten nodes of that case exit with 77, and a cluster that keeps its etcd still starts through a new address of its store.

A starting node could also be the witness of another on the same copy, just before its own refusal. Only a witness that has passed its checks now admits an unknown name or location. That was shown only in a package test.

**Tests.** `TestUnknownEndpointWithEqualModificationTimesNeedsTheClustersEtcd` and `TestStartingWitnessDoesNotAdmitACopyOfTheBucket`.

**Cost.** An operator who changes the store's address and empties etcd in one stop must delete `bucket-names/`.

## What remains

While no other node runs, three kinds of copy pass. Each gives a node the same responses as a correct start, so no check can separate them.

| Copy | The correct start that it equals |
| --- | --- |
| Taken before a node of this release had started | The first start of this release |
| At the same endpoint | A restore in place |
| With the same name and modification times, used with the cluster's own etcd | A new address of the store, after a crash at the time of the copy |

A counter that the leader stores in both etcd and the bucket would expose a copy that is older than its last update. It cannot cover each write, since writes must continue without etcd, so it was not built.

**A failed attempt.** Refusing every unknown endpoint refused the last kind, and also a cluster whose store had only changed its address:
`TestBucketIsAcceptedAfterARestoreInPlaceAndThroughAnotherEndpoint` failed. A standalone node never has a witness, so each such change would stop it.
`TestKnownBugCopyWithTheSameNameAndModificationTimesIsAccepted` shows the last kind.
