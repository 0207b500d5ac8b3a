# BUG-723: a new leader did not count its predecessor as lost

**Finder.** A model, in a review of the fix of [BUG-219](bug-219-stale-reads-on-replaced-etcd.md).

**Symptom.** A zone with etcd and the standby lost the leader's zone, and 10 s later the bucket. The operator gave the other zone a new etcd. Strong reads in the first zone then missed acknowledged writes.

**Cause.** A leader remembered only the coordinators that it had lost in its own term.

**Fix.** A new leader lists etcd right after its election. Each coordinator in that listing without a drain permit counts as lost until it reports, or is replaced, or a minute has passed with the bucket.

**Test.** `TestNewLeaderCountsItsPredecessorAsLostUnlessThatHandedOver`. The partition was also run on real processes, before and after the fix.

**Cost.** One more read of etcd per election. Reads now also fail in a bucket outage that begins within a minute after a leader's crash, unless that coordinator has restarted (BUG-655).

## Follow-ups

An independent tester (a model) of roles and permits found two gaps in the listing of etcd.

| Symptom | Cause | Test |
| --- | --- | --- |
| Reads failed in a bucket outage after a crashed leader had been replaced at once under a new ID (BUG-728). | The replacement was in the listing, so it did not count as new. | `TestReplacementThatRegistersBeforeTheElectionReplacesTheLostLeader` |
| A second election forgot a lost coordinator. That was shown in the simulation only. | Its registration had expired. | `TestLostCoordinatorIsRememberedAcrossAnElection` |

The assignment now names the coordinators that are live or count as lost, and a new leader expects those. The listing serves only after a leader of an earlier release, or on an empty etcd.
An election starts the minute again.
