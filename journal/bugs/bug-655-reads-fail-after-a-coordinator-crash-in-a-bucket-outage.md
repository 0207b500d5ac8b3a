# BUG-655: reads fail in a bucket outage after the crash of a coordinator

**Finder.** An independent tester (a model) of failover.

**Symptom.** If a coordinator crashes during a bucket outage, or in the minute before it, the log owners renew no lease, and reads fail until the bucket returns.

**Cause.** The lost coordinator may lead on another etcd, which only the bucket would show. [BUG-219](bug-219-stale-reads-on-replaced-etcd.md#follow-up-bug-655) has that guard and the earlier attempts.

**Tried: delete the guard.** It would be unnecessary if every other etcd had to wait for the listed log owners. Two kinds do not.

- A node of d58eb88 neither lists itself nor waits. That release is still supported, but the guard could be limited to clusters that have such a node.
- An etcd that is restored from the cluster's own data makes no claim, so the nodes would have to recognize it. We compared the response headers of etcd 3.4.16, with one member, one key, and the same name and peer URL:

| etcd | Cluster ID and member ID | Revision | Raft term |
| --- | --- | --- | --- |
| The original | | 2 | 2 |
| After `snapshot save` and `snapshot restore` | Equal | 2 | 2 |
| After `--force-new-cluster` | Equal | 2 | 3, as after any restart |

Nothing that etcd reports distinguishes such a copy, and a value that the cluster stores is copied with it. A revision in the bucket reveals only a copy from before that revision, while a surviving member has the latest one.

So a coordinator that is cut off and gets such a copy sees what it sees after the crash of the other zone, and must take the logs over. The other zone, without the bucket, sees what it sees after that coordinator's crash.
Without the guard it would serve stale Strong reads. With it, it refuses in both executions.

**Open.** The refusal stays, since its removal would turn an outage into wrong answers. `TestKnownBugEarlyReplacementOfAStandbyStopsReadsInABucketOutage` is its expected failure.
