# BUG-761: a full bucket kept its garbage

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** At its quota, a bucket kept 3 MiB of retired files, and every write failed for the 74 s of the run. On a3fa6a5, writes resumed after 7 s.

**Cause.** Since [BUG-124](bug-124-outdated-manifest-and-shadow.md), every DELETE waited for the PUT of a deletion intent.

**Fix.** The intent is stored by the first pass that finds the garbage, before its grace period. A file that no record names, such as a failed task's output, needs none.

**Rejected.** Deleting without an intent after a refused PUT would bring BUG-124's loss back.

**Tests.** `TestRetiredFileIsDeletedFromABucketThatHasBecomeFull` and `TestOutputOfAFailedTaskIsDeletedFromAFullBucket`.

**Cost.** A rollback of a manifest within the grace period now also keeps the later files until the next compaction, and each pass audits that collection meanwhile.

**Second fix.** An independent tester (a model) of the fix showed that one failing intent was retried for the whole pass, so that no file was deleted. It now has a timeout (`TestFailingIntentDoesNotKeepEarlierGarbage`). The tester's case then passed in 3 of 4 runs; the other refused no intent.

The same tester found that a grace period of an hour left 255 intents after 5 minutes, and that reading them delayed a snapshot by 10 s. A leader now reads only those of other terms,
and concurrently (`TestLeaderDoesNotReadItsOwnDeletionIntents`).

**Third fix.** A pass also needs PUTs for current shadows, for the outcome of every swap, and to remove deleted files from a manifest. Under steady upserts, writes therefore stayed stopped in 11 of 14 trials, and in 6 of 14 on a3fa6a5.
The leader now keeps the records of the last pass that had completed those PUTs. Their garbage can never be referenced again. While later passes fail or are overdue, a separate job deletes it, with the current pins and the same grace period.

**Tests.** `TestFailingShadowDoesNotKeepEarlierGarbage`, `TestPendingSwapKeepsEarlierGarbageOnlyWhileAReaderPinsIt` and `TestFailingReleaseOfDeletedFilesDoesNotKeepLaterGarbage`.
Writes then resumed in 21 of 21 such trials, within 8 s, and in 6 of 6 runs with a refused intent. With 260 intents, a snapshot took at most 2 s.

**Fourth fix.** Garbage that arose after the last complete pass still stayed. If the bucket refuses an intent, the leader now stores it in etcd, under `deletions/<collection>/<epoch>`.

**Failed attempt.** A pass that could not resolve a swap within 15 s deleted what seemed garbage after either outcome. That could delete committed files (BUG-890), and is reverted.

**Rejected.** A quota refusal does not count as a definite failure. A gateway can return the refusal of its second attempt while the first is in transit, and the deletion would make room for that one.
`TestKnownBugRefusedCommitKeepsUnrelatedOrphans` applies such a commit late, and requires every row.

**Tests.** `TestFileThatIsRetiredAsTheBucketBecomesFullIsDeleted` and `TestLateDeleteFromAFullBucketLeavesACopyAfterARollback` fail without the fix. It was not run on a cluster.

**Cost.** A pass on a full bucket waits up to 15 s for its intent's PUT, and a deletion takes two passes. Each affected collection and term leaves one value in etcd. A pass that deletes an earlier leader's orphan reads
one value per term since, and fails without etcd. Until the bucket accepts the intent, BUG-124's protection also depends on etcd keeping that value.

**Fifth fix.** The partial outputs of the tasks that a full bucket has failed stayed as long as one commit of their collection was refused. The leader now remembers each attempt that ended before its commit began.
No record that it has sent can name those outputs, so a separate job deletes them after the grace period, without the outcome of any swap. Unlike the failed attempt above, it reads no record.
`TestRefusedCommitKeepsItsOutputsButNotThoseOfAFailedTask` fails without it, and applies the refused commit late. It was not run on a cluster. It costs one listing per batch of failures, only while the passes are blocked.

**A configured quota was not built.** Refusing writes early needs the quota, which S3 does not report, and so a new setting that every operator would have to keep current.

**Remains.** The output of a refused commit stays, since the commit may still be applied, and so do the collection's new orphans from an earlier leader or from a commit that failed. If the bucket becomes full between a commit and its shadow, the shadow references the inputs. The collection
then keeps them, and its other garbage since the last complete pass (`TestKnownBugFullBucketKeepsTheInputsOfACommitWithoutAShadow`).

**A reserve object was not built.** An independent tester (a model) stopped writes for good with 5 MB of live rows under a quota of 30 MiB. Space that is not yet garbage becomes free only after a flush and a merge, which first need about the unflushed bytes
plus a segment: up to gigabytes. A store also refuses only once it is above its quota, by the PUTs in flight. So no fixed reserve is always enough, and a large one would fill a small quota by itself. The status had blamed missing workers; its first blocker now
names the leader's bucket error (`TestFirstBlockerNamesABucketThatRefusesEveryNode`).
