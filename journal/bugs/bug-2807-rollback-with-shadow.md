# BUG-2807: a new leader accepted a record that was rolled back with its shadow

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** If the directory or a collection's record was rolled back together with its shadow while no coordinator led, names and settings silently returned to earlier values. Likewise, a leader that had no report of a log's owner assigned the log without its known end. Shown in simulation.

**Cause.** etcd had those revisions and ends, but only a starting node without a peer compared them. A new leader replaced them with its own lower values after 250 ms.

**Fix.** A leader reads them before it loads the catalog. A record below its revision is damaged, until an operator puts its last version back or a repair accepts the loss. The leader keeps the higher revision in etcd meanwhile.
It stores none for a diverged record, of which an operator may keep either version. A log's end becomes the minimum in its assignments, so the next owner reports the missing chunks.

Refusing to lead was rejected by reasoning: one record would stop every collection, and `repair` needs a leader.

**Tests.** `TestNewLeaderReportsARecordThatIsRolledBackWithItsShadow` and `TestNewLeaderAssignsALogWithTheEndThatItsPredecessorKnew`. `TestLeaderStoresTheBucketProgressInEtcd` required a leader to lower a log's end, which was the bug.

**Cost.** Two etcd reads in each election.

**Remains.** An empty etcd, and whatever followed the last report: no other witness exists then (`TestKnownBugLossOfTheLastChunkAndItsCopyIsSilent`).
Manifests and the cluster record are not compared, for lack of time; the audit finds a manifest whose files or chunks are gone.
