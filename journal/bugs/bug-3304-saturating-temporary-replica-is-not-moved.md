# BUG-3304: a temporary replica that saturates its node is not moved

**Finder.** The planner's property test, once it applied the blocker's remedy, as an independent tester (a model) had asked. It was not run on processes.

**Symptom.** With one replica per shard, added query nodes did not end a predicted wait for capacity in 18 of 300 seeds. No seed with more replicas was affected.

**Cause.** `evacuateSingleReplicas` chooses its target by bytes, so the temporary replica can saturate that node. None is dropped before its restart has ended, and the prediction spreads the reads over all replicas.
It needs a permit that the prediction decides: beside a proxy before 0.8.0, or under long scans.

**First attempt.** Such a shard now gets a second temporary replica if that ends the saturation. 15 seeds remain, in which half of the shard's reads are still too many for the first target.
Those need the first one to be dropped. That was not built: only `PlanReplicas` drops replicas without losing an iterator's view, and it has no estimate of the load. Dropping the older one without that would rotate the shard for as long as its trials fail.

**Fix.** When nothing else can end the wait, `PlanDrains` orders a successor with which the shard would be covered without the saturating replica. A later plan drops that replica, once the successor serves and it has no last view of an iterator. `PlanReplicas` applies the drop in the same pass, so the node releases it as after a move.
The first version dropped and added in one step. That returns the shard's reads to the waiting node during the load, so it was replaced.

**Test.** `TestCopyThatSaturatesItsNodeIsMovedUnlessItHasTheLastView`. `TestRestartUnderAnyLoadSaturatesNoNodeAndEndsOrNamesARemedy` no longer lowers the load in any of its 300 seeds for this reason. It was not run on processes.
Both tests fail without the move or without the drop, the second in 15 seeds. The first also fails without the check of the last view.

**Cost.** A shard can have three temporary replicas for a moment.

**Remains.** In 2 of 3,000 seeds (1414 and 1939), added nodes do not end the wait either. Both have two replicas per shard, and a node that needs over 100% of its cores before any restart. The blocker's other remedy, a lower load, applies.
