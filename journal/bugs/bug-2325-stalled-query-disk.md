# BUG-2325: a query node with a stalled cache disk stopped compaction

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** After `fsfreeze` of one query node's cache disk, no compaction of its shards committed, and writes were refused at 100 runs. `status` showed the node as ready.

**Cause.** A commit waited up to 12 hours for each replica's prefetch, and nothing observed the disk. A late prefetch had since been moved to the background, but only up to 256 MiB per node. The node also kept its replicas, which could load no manifest.

**Fix.** The node reports a write that has not returned for 10 s. The leader then shows the fault, cancels and skips its prefetches, and after 20 s moves its replicas if another node can take them. [The options](../control/stalled-nodes.md).

**Tests.** `TestQueryNodeWithAStalledDiskLosesItsPrefetches`, `TestQueryNodeWithAStalledDiskIsNamedAndLosesItsReplicas`, `TestStalledDisksOfAllQueryNodesMoveNoReplica` and `TestDiskIsStalledOnlyWhileOneProbeHasRunForTheTimeout`.

**Cost.** One synchronous write of a byte every 2 s on each query node and worker. Without a spare query node, the stalled one keeps its replicas on their last manifest, with the later rows in memory.
