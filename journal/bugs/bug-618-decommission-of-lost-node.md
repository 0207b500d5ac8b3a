# BUG-618: `node decommission` succeeded without moving a replica

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** One of two query nodes was paused while the command waited. It printed `may be removed`, with every shard on one replica.

**Cause.** An absent node counted as moved, and the count of under-replicated shards expects only what the remaining nodes can hold.

**Fix.** For a node that is lost before its permit, the command waits until every shard has its configured replicas. An earlier release's
leader does not report that count.

**Test.** `TestDecommissionOfALostNodeWaitsForTheConfiguredReplicas` and `TestStatusShowsACancellationAndMissingConfiguredReplicas`.
