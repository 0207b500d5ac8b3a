# BUG-3250: two departing replicas expire search iterators

**Finder.** An independent tester (a model) of the searches.

**Symptom.** After a decommission of both nodes of a shard, iterators that had begun during its wait expired. Node took that for the end.

**Cause.** A wait ignored later iterators, although both of their views could be on departing nodes. A lower replica count and two permits for one shard had the same flaw.

**Fix.** The replicas depart one at a time, and each departure starts the other waits again. See [departing replicas](../search/departing-replicas.md).

**Test.** `TestPlannedOperationsEndAndExpireNoIteratorOfASteadyStream`, `TestLowerReplicaCountExpiresNoIteratorOfASteadyStream`.

**Cost.** One wait for each departing replica instead of one for all.
