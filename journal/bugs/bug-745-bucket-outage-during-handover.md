# BUG-745: a bucket outage during the leader's handover stopped all reads

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** The leader received SIGTERM, and the bucket failed before its successor had loaded the catalog. Reads failed until the outage ended, although every process ran. a3fa6a5 answered them.

**Cause.** Since the fix of [BUG-219](bug-219-stale-reads-on-replaced-etcd.md), an owner renews its lease through etcd only under a leader that has lost no coordinator. No term can start without the bucket.

**Fix.** While it has lost none, the leader sends the log nodes the address of every coordinator. An owner without a leader calls each of them before it reads its key, and
requires that all answer with the etcd ID and the epoch of its last directive. So it tests the leader's condition itself. A crashed, cut-off or released coordinator gives no such answer, and reads are refused as before.

**Failed attempt.** The first version compared only the ID. An independent tester (a model) of it got stale Strong reads from a cut-off owner, while the coordinators led on an etcd that was restored from a backup.

**Tests.** `TestOwnershipKeyIsReadWithoutALeaderIfEveryCoordinatorConfirmsTheEtcd`, `TestEtcdIsConfirmedOnlyWhileEveryCoordinatorAnswersWithItsID` and `TestLogNodesKnowEveryCoordinatorUnlessOneIsLost`.
On real processes of both generations, three such outages of 22 s failed no read, and the partition of BUG-219 still refused its reads.

**Cost.** Without a leader, each read of an ownership key makes one call per coordinator. Released nodes ignore the new field of the directive.
