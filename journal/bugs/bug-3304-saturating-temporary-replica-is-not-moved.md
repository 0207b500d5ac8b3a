# BUG-3304: a temporary replica that saturates its node is not moved (open)

**Finder.** The planner's property test, once it applied the blocker's remedy, as an independent tester (a model) had asked. It was not run on processes.

**Symptom.** With one replica per shard, added query nodes did not end a predicted wait for capacity in 18 of 300 seeds. No seed with more replicas was affected.

**Cause.** `evacuateSingleReplicas` chooses its target by bytes, so the temporary replica can saturate that node. None is dropped before its restart has ended, and the prediction spreads the reads over all replicas.
It needs a permit that the prediction decides: beside a proxy before 0.8.0, or under long scans.

**Attempt.** Such a shard now gets a second temporary replica if that ends the saturation. 15 seeds remain, in which half of the shard's reads are still too many for the first target.
Those need the first one to be dropped. That was not built: only `PlanReplicas` drops replicas without losing an iterator's view, and it has no estimate of the load. Dropping the older one without that would rotate the shard for as long as its trials fail.

**Test.** `TestKnownBugCopyThatSaturatesItsNodeIsNotMoved`. `TestRestartUnderAnyLoadSaturatesNoNodeAndEndsOrNamesARemedy` lowers the load in those seeds, and requires that every restart ends.
