# BUG-744: `status` reported an outage while a drained replica answered

**Finder.** A lead of the previous tests, reproduced by a developer (a model).

**Symptom.** One of two query nodes was drained and not stopped, and the other was killed. Strong reads succeeded, and `serving` was false.

**Cause.** `serving` used the count of the replicas that may be relied on, which omits a node with a permit. The proxies still call that node if no other answers.

**Fix.** `serving` includes such a replica, and so do the waits of `repair` and of a new collection. The shard still counts as under-replicated, which `finalize` and `node decommission` check.

**Test.** `TestStatusCountsADrainedLastReplicaAsServingAndUnderReplicated`. The case was repeated on real processes.

**Cost.** None.
