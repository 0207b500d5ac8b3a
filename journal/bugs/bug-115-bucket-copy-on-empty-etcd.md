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

**Tests.** `TestACopyOfTheBucketIsRefusedOnAnEmptyEtcdUntilItsNameIsDeleted`, `TestCopyAtAnotherEndpointIsRefusedUntilAVerifyingPeerConfirmsIt` and
`TestBucketIsAcceptedAfterARestoreInPlaceAndThroughAnotherEndpoint`.

**Cost.** One listing per start, and one object per name and per location, which released nodes ignore.

## A replica with equal modification times

On an empty etcd, a cluster started on a `cp --archive` of its store at another endpoint, and answered with 3 of 6 acknowledged rows. The modification time now identifies the bucket only if etcd has
the bucket's name. All ten nodes of that case exit with 77, and a cluster that keeps its etcd still starts through a new address of its store.

A starting node could also be the witness of another on the same copy, just before its own refusal. Only a witness that has passed its checks now admits an unknown name or location. That was shown only in a package test.

**Tests.** `TestUnknownEndpointWithEqualModificationTimesNeedsTheClustersEtcd` and `TestStartingVerifyingPeerDoesNotAdmitACopyOfTheBucket`.

**Cost.** An operator who changes the store's address and empties etcd in one stop must delete `bucket-names/`.

## An outdated replica with the cluster's own etcd

A stopped cluster that kept its etcd started on a replica with the same name and modification times, however old that was.

**Fix.** The leader keeps in etcd each log's reported end, the revisions of the directory and the cluster record, and the hashes of its nodes' endpoints. A node without a witness, and with
another endpoint, exits with 77 if its bucket is behind one of these values. After a move, the previous endpoint counts as another one.

| Correct start | Why it passes |
| --- | --- |
| After a crash, a rollback, or a term of a released leader | A value reaches etcd only after the bucket, so it can only be too low. |
| On a replaced etcd, as in the documented move | No value exists. |
| After a restore in place | The endpoint is listed. The next leader stores the lower values. |

A separate counter in the bucket was rejected: it needs a PUT per update, and a replica can have it without the chunks.

**Tests.** `TestReplicaOfTheBucketIsRefusedUnlessItHasEveryRecordedChange`, `TestBucketThatIsRestoredInPlaceIsAcceptedWithTheSameEtcd` and `TestLeaderStoresTheBucketProgressInEtcd`.
On real processes, all ten nodes refused a replica that lacked a write from 1.5 s before the crash. They accepted a current replica, then refused the original, and accepted a restore in place.

**Cost.** Four reads of etcd per second, and up to four small writes. One listing per log in a start at a new endpoint.

## A replica with an outdated collection record

A change of a setting or a schema can leave the directory and the logs as they are, so a replica without it passed. The leader now also keeps the revision of each named collection's record, in an etcd value of its own.
A missing or corrupt record passes: it is purged, or its repair needs running nodes.

**Tests.** `TestReplicaWithAnOutdatedCollectionRecordIsRefused` and `TestLeaderStoresTheCollectionRevisionsInEtcd` fail without the fix.

**Cost.** One write to etcd of about 7 bytes per collection after a record changes, at most four per second. One GET per collection in a start at a new endpoint.

## Every endpoint is checked, and a new one needs an operator

Two exemptions had kept correct starts free of an operator, and each admitted a copy. The progress check was skipped at a known endpoint, for a restore in place. So a copy of any age passed there.
An unknown endpoint passed if the modification time of the name's object was equal, for a store's new address. So a replica passed that lacked the last second of writes.
An earlier attempt to refuse every unknown endpoint had been reverted, because it also stops a cluster whose store has only moved. The two executions look equal, so that refusal is now accepted.

**Fix.** Both exemptions are deleted, with the leader's list of endpoints and the modification times. The acceptance is the existing procedure for a move: delete `bucket-names/`, and for older content start an empty etcd.
A command or a flag was not added. A flag stays in a configuration and then accepts every later copy, and a command would only delete that prefix.

Removing the early return alone would have refused a start after the loss of a log's last chunk or the rollback of one record, whose repair needs running nodes. A lack therefore passes if the bucket
itself reveals it, by a stored end or a shadow that is recent enough. The nodes then refuse that log or collection as damaged.

**Tests.** `TestReplicaOfTheBucketIsRefusedUnlessItHasEveryRecordedChange` now runs at a recorded endpoint. `TestReplicaAtAnotherEndpointIsRefusedUntilAnOperatorAcceptsIt` replaces the expected failure, and
`TestBucketThatIsRestoredInPlaceIsAcceptedOnlyOnAnEmptyEtcd` the test of the first exemption. `TestDamageThatTheBucketRevealsDoesNotRefuseAStart` covers repairs.

**Cost.** Counted from the code, in a start without a witness: two GETs per log, and one per record. An operator's step after a restore in place, and after a change of the endpoint during a stop.

## What remains

While no other node runs, these copies give a node the same responses as a correct start, so no check can separate them.

| Copy | The correct start that it equals |
| --- | --- |
| Without `bucket-names/` | A deliberate move |
| With the same name and endpoint, on an empty etcd | A start after the loss of etcd |
| With the same name and endpoint, and with every change that etcd has recorded | A start after a crash at the time of the copy |

The last kind can lack the writes of about the last second, or of an outage of etcd or of the coordinators. etcd cannot cover each write, since writes must continue without it.
The check also reads only the end of each log, and no manifest. A replica with an earlier gap starts, and the audits treat the gap as damage.
