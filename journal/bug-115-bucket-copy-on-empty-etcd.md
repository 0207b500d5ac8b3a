# BUG-115: a cluster started on a copy of its bucket

**Finder.** An independent tester (a model) of the documented limits.

**Symptom.** With an empty etcd and the `--s3-bucket` of a backup, the cluster served the backup's rows and acknowledged writes there.
A node with the live bucket was refused as the copy.

**Cause.** Only etcd held the bucket's name, so the first node of an empty etcd defined it.

**Fix.** A node stores the object `bucket-names/NAME`. A node without a witness exits with 77 if the bucket has such objects, and none
with its own name. The name is in the key, so damage to the content changes nothing. A node that a witness confirms adds its name, which
keeps aliases of one bucket usable. A deliberate move omits or deletes the objects.

**Test.** `TestACopyOfTheBucketIsRefusedOnAnEmptyEtcdUntilItsNameIsDeleted`.

**Cost.** One listing per start, and one new object, which released nodes ignore.

**What remains.** While no other node runs, two kinds of copy pass: one that was taken before a node of this release had started, and one
with the same name at another endpoint. The first has no trace of its origin. For the second, the endpoint was not recorded, because one
store has many endpoints and one endpoint can lead to another store. `TestKnownBugCopyWithTheSameBucketNameIsAccepted` shows it.
