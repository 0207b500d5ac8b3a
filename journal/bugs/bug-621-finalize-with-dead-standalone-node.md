# BUG-621: `finalize` accepted a dead standalone node

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** With one of two standalone nodes dead for the grace period, `finalize` armed the gate on one of two replicas.

**Cause.** A standalone leader expected only the assigned replicas, and placement forgets a dead node.

**Fix.** A leader that has lost a query node, other than by decommissioning, expects the configured replicas.

**Test.** `TestFinalizeRefusesAStandaloneNodeWhosePeerIsLost`.

**After a restart.** The survivor forgot the loss when it restarted. The assignment in etcd now records it (`TestRestartedStandaloneNodeDoesNotFinalizeWithoutItsPeer`).
The record is lost if etcd is emptied while the survivor is stopped, or if an earlier release leads meanwhile. Storing it in the bucket was not tried.

## Follow-up: BUG-657

An independent tester (a model) of failover found that the only standalone node could not finalize after a restart under another ID: its previous ID counted as a lost peer.
A lost ID now counts only if two query nodes [have run together](bug-726-single-standalone-cannot-finalize.md) (`TestFinalizeAcceptsASingleStandaloneNodeWithANewID`).
