# BUG-782: shards had no replica while the only running query node was drained

**Finder.** A lead of the previous tests, reproduced by a developer (a model).

**Symptom.** After `node drain` of one query node and a crash of the other, a new collection never loaded. After `--restart-timeout`, the drained node also lost its existing replicas.
A new collection did not load either while the only query node waited for its decommission.

**Cause.** A node with a permit, and a leaving one, were never candidates for a replica.

**Fix.** Both are now the last resort for a shard without a running holder. A drained node keeps its permit, as a [log node](bug-620-drained-log-node-not-reused.md) does, and keeps its replicas until other nodes serve them.

**Tests.** `TestDrainedQueryNodeServesEveryShardWhileNoOtherRuns` and `TestNewCollectionLoadsOnTheOnlyQueryNodeDespiteItsDrainRequest`. The first case was repeated on real processes, before and after the fix.

**Second fix.** An independent tester (a model) of the fix found that reads succeeded, but `load_collection` timed out: the load state ignores fallback addresses.
A drained node is now a regular address while no other replica serves, and the test requires that.

**Cost.** None.
