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

**What remains.** If every coordinator is in the isolated zone, and the operator starts new ones on a new etcd, the zone's nodes receive
exactly what they receive in an outage of the bucket. Reads must continue in that outage, so no rule can stop them here.
`TestKnownBugPartitionWithEveryCoordinatorIgnoresANewEtcd` shows it. Also, an owner notices a silent loss of its leader only at the keepalive
timeout of 15 s, so a replacement within that time can overlap. Stopping the old etcd first excludes both.

## Follow-up: BUG-655

An independent tester (a model) of failover found that reads failed in a bucket outage within a minute after a standby was replaced under another ID. Only the same ID cleared a loss.
A new ID now clears one while the leader reads the bucket (`TestCoordinatorWithANewIDReplacesALostOne`). A zone that starts a replacement, and loses the bucket only afterwards, thereby
belongs to the remainder above at once instead of after a minute. A replacement that connects before the leader has noticed the loss does not clear it (`TestKnownBugEarlyReplacementOfAStandbyStopsReadsInABucketOutage`).
