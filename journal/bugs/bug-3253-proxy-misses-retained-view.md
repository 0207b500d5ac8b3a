# BUG-3253: the proxy misses a view that a replica has

**Finder.** A developer (a model), by reading, while fixing BUG-3250.

**Symptom.** None was observed on a cluster. An iterator over several shards could expire after a rolling restart or after moves, although each shard had its view on some node.

**Cause.** A repeated page skipped all rebuilt views, right or wrong, and asked one node for all shards of a group. It could also replace a right view that had a later log position.

**Fix.** An accepted page confirms the views with its fingerprints, a confirmed view is kept, and the repeated page asks for each shard separately. See [departing replicas](../search/departing-replicas.md).

**Test.** `TestOnlyARebuiltViewWithTheAcceptedFingerprintsIsConfirmed`, `TestViewWithTheAcceptedRowsAtALaterSequenceIsNotReplaced`, `TestAcceptedPageConfirmsTheRebuiltViewsOfBothReplicas`, `TestPageThatAvoidsRebuiltViewsAsksForEachShardSeparately`.

**Cost.** One more read without a scan after a page from a rebuilt view.
