# BUG-219: a partition with a replaced etcd served stale strong reads

**Finder.** An independent tester (a model) of the upgrade.

**Symptom.** A zone with etcd, a proxy, a query node and a log owner lost the bucket and the other zone, whose operator replaced etcd.
Strong reads in the first zone then missed acknowledged writes, without a time limit.

**Cause.** An unchanged ownership key renewed the owner's lease. Its successor had changed that key in the other etcd.

**Fix.** An owner reads the key only while it has a stream to a leader, and that leader is not possibly superseded. A leader is
possibly superseded while it cannot read the bucket and has lost another coordinator, during the outage or in the minute before it. An
owner that has read the new cluster record also [ignores the old etcd](bug-304-running-nodes-exit.md).

**Tests.** `TestOwnershipKeyIsReadOnlyUnderACurrentLeader` and `TestLeaderWithoutTheBucketAndItsStandbyMayBeSuperseded`.

**Cost.** Reads now fail while the bucket and a coordinator are down together. Before, they continued.

**A quick replacement.** An owner noticed a silent loss of its leader only after 15 s, and a leader that of the bucket after 6 s. An owner now probes its leader twice a second, and reads no key
after 2.5 s without an answer. The leader's limit is 3.5 s. Both precede the end of a claim, which takes 4 s (`TestALeaderThatAnswersNoProbeIsSilent`, `TestLeaderMayBeSupersededBeforeAClaimCanSucceed`).
The 2.5 s count from the start of the probe, because a paused owner reads an old response when it resumes (`TestALateResponseOfTheLeaderIsNoContact`). The overlap was not reproduced on a cluster.

**That left a case without a fix** while reads must continue in a bucket outage of any length, and etcd may be replaced at any time. Let a zone hold etcd and every coordinator that
its leader has seen in the minute before it lost the bucket.

| Execution | Events | Required |
| --- | --- | --- |
| A | The bucket is down. | The zone answers Strong reads. |
| B | The zone is destroyed, and the operator starts new nodes on a new etcd. | The new nodes acknowledge writes. |
| C | The zone is cut off, and the operator acts as in B. | One side refuses. |

In C, the zone receives exactly the messages of A, and the new nodes those of B. So both answer, and a read is stale. A time limit on A would break its promise.
Only the operator can exclude C, by stopping the old etcd first.

Two designs exclude C by giving up A or B. Each breaks a released promise, so neither was built at first. The second was [built later](#a-new-etcd-waits-for-the-log-owners).

| Design | What breaks |
| --- | --- |
| The key renews a lease for at most T after the last bucket request, and a successor on a new etcd waits for T. | Every bucket outage above T stops all reads. With T above the tested 60 s, a start on an empty etcd after a crash refuses writes for that long. |
| A successor on a new etcd waits until the previous owner or an operator confirms. | After the loss of a zone, or on a copy of the bucket, writes never resume without an operator. |

Two further signals do not separate the executions either. A claim could call the old nodes, but they are as silent in C as in B. The leader could count the loss of a node of any role, but in C the zone
can hold every old node. That rule would also stop all reads when any node crashes in a bucket outage.

## A new etcd waits for the log owners

A wrong answer is worse than a step for an operator who is replacing etcd anyway, so execution B now needs one. The same change keeps a node with a wrong, empty etcd from taking over a stopped cluster.

**Design.** A term renews its lease through etcd only while `bucket-names/~log-owners` lists its process. A claim succeeds only when that list is empty. An owner writes its entry and then reads the claim, and a claimant
writes its claim and then reads the list, so one sees the other. An owner that does not reject a claim stops those renewals and removes itself. No further wait is needed, since a successor outlasts the lease anyway.

| Question | Choice | Rejected, by reasoning |
| --- | --- | --- |
| What is listed? | One process per log. A successor replaces it after it has changed the ownership key, which ends that process's renewals. | Every log node. The entry of a crashed one would stay, and block a replacement months later. |
| Can a deposed owner overwrite its successor? | No: it probes for a later fence between the read and the swap. | Ordering by the fence's sequence fails after a restore, where the list can be newer than the log. |
| Where? | Below `bucket-names/`, which the procedure for a move already omits. | A field of the cluster record would be atomic with the claim. But each takeover would change every directive, and each moved bucket would wait for its former owners. |
| What proves that a silent owner has ended? | Another process with its ID holds its cache directory's lock, or its port in the same boot and network namespace. | The ID alone: a replacement in another zone has it too. The directory alone: an emptied cache would need an operator. A closed port: a firewall resets connections. |
| How does an operator declare it? | `seguectl node declare-dead`, only during a claim | A server flag stays in the configuration, and declares every later owner dead. |

A drained node removes its entries. Any other stop keeps them, which is what protects a stopped cluster. `segue-dev up` declares the nodes without a process dead, since it knows that.

**Tests.** `TestNewEtcdWaitsForASilentLogOwnerUntilItAnswersOrIsDeclaredDead` and `TestStoppedClusterAdoptsANewEtcdOnlyWhenItsLogOwnerRestarts` run real processes. `logowners_test.go` has the orders of
the swaps, and `TestKeyRenewsTheLeaseOnlyOfARecordedOwner` the lease. They replace an expected failure that asked the cut-off leader to notice the new etcd, which the table above shows to be impossible.

The two process tests fail without the wait. Three replacements in a row under checked load failed no call and needed no operator, also with a coordinator, a log owner and a query node of d58eb88.
`segue-dev verify` passed two seeds with only etcd, kill, pause and cache faults, one with every fault, and one with `--outage 20s`.

**Cost.** Counted from the code: three or four GETs and one PUT per takeover, beside it and not before it. Until they end, only the bucket renews the lease. One GET in the exit of a drained log node.

**A suspicion that was wrong.** A node that is paused just before a takeover is not listed, and might resume with the previous etcd, where its ownership key ends no lease. But each takeover reads the cluster record after its fence,
and a write to etcd requires the ID in that record. If the replacement follows that read, the owner must record itself again, and its probe finds the fence. `TestNodeThatResumesOnAReplacedEtcdTakesNoLog` fails without the read.

**What remains.** A false declaration, a clone of a disk, the loss of the list, a node of d58eb88, which neither lists itself nor waits, and a restored etcd, which keeps its ID and so makes no claim.

## Follow-up: BUG-655

An independent tester (a model) of failover found that reads failed in a bucket outage within a minute after a standby was replaced under another ID. Only the same ID cleared a loss.
A new ID now clears one while the leader reads the bucket (`TestCoordinatorWithANewIDReplacesALostOne`). A zone that starts a replacement, and loses the bucket only afterwards, thereby
belongs to the remainder above at once instead of after a minute. A replacement that connects before the leader has noticed the loss does not clear it (`TestKnownBugEarlyReplacementOfAStandbyStopsReadsInABucketOutage`).

That refusal cannot be removed safely. In one execution, one of three coordinators crashes, and then the bucket fails. In another, that coordinator is cut off, the leader's zone then loses the bucket, and the
coordinator leads on a new etcd. The zone receives the same messages in both, and must refuse in the second.
The same holds for a standby that crashes during the outage, or in the minute before it, without a replacement. A closed port is no proof of a crash, since a firewall can reset connections.

**A failed attempt.** A coordinator that had joined in the last minute cleared the next loss. Reads then continued after an early replacement, but the owners also renewed their leases while the lost
coordinator led on a new etcd, which permits stale Strong reads. `TestAddedCoordinatorDoesNotReplaceOneThatIsLostLater` failed with it. That test and the expected failure above differ only in a write that the leader cannot see.

**The guard stays after the list of owners.** Deleting `superseded.go` would close BUG-655, but three cases have no other protection. An owner of d58eb88 is not listed, and relies on the leader's flag.
A claimant of d58eb88 does not read the list. A restored etcd makes no claim. The first two end with the support of d58eb88; the third needs an ID that a restore changes.
