# BUG-2421: a large decommission put both replicas of a shard into one zone

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** After 8 of 12 query nodes had left, 4 of 24 shards were in one zone until balancing moved them again.

**Cause.** The load up to which a node is preferred for its zone was the mean of all nodes, also the leaving ones. Every remaining node exceeded it.

**Fix.** It is the mean of the nodes that stay.

**Test.** `TestLargeDecommissionKeepsTheReplicasInTwoZones`: 248 of 1,200 shards before, and none now. Its first version removed the same nodes of each zone, and passed without the fix.

**Cost.** None.
