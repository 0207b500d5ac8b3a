# BUG-3540: a restart expired the iterators whose copy had failed

**Finder.** An independent tester (a model) of the core.

**Symptom.** Search iterators began while a query node waited for its permit, and a flush fell inside their first pages. The restart then expired 9 of 24. Node takes that for the end.

**Cause.** The permit did not wait for an iterator that began during the wait, since a peer was assumed to have a copy of its view. The peer builds that copy after the first page, and the flush had dropped its rows.
The wrong copy also did not count as rebuilt.

**Fix.** After the grant, or the plan to drop a replica, the replica gets no first page, and stays until its report shows each view on a replica that stays. See [departing replicas](../search/departing-replicas.md), also for the cost.

**Tests.** `TestGrantedPermitWaitsForAViewThatBeganDuringTheWait`, `TestTwoGrantedPermitsWaitForAViewThatOnlyTheirNodesHave`, `TestDepartingReplicaKeepsItsLastViewThroughASplit`,
`TestPlannedOperationsEndAndExpireNoIteratorOfASteadyStream`, `TestFirstPageIsRejectedOnlyIfItsNodeHasDepartedDuringTheRead`, `TestEachFallbackLearnsOfTheEndOfAnIterator`,
`TestSilentFallbackIsAwaitedAndThenCountsAsAFailedCall` and `TestCopyOfAFirstPageIsRebuiltOnlyIfItLacksRows`.

**Regression, never released.** An independent tester (a model) of the fix killed the only other replica while a granted permit waited for a view. The permit was delivered 23 to 57 s later, and every search failed. A bucket outage did not stop it either.
The wait had grown from a second to 10 minutes, and nothing checked the grant's conditions again. The first correction watched only the peer's process, and the tester passed it by a crash together with the leader, a cut between the proxy and the peer, and a peer without the bucket.
Each pass now applies the grant's own rules for replicas to such a permit, and its delivery needs a new test of etcd and the bucket (`TestPermitThatWaitsForAViewIsNotDeliveredAfterAFailure`).

**A second regression, found by CI.** With more running views than a report lists, no peer can confirm them, so the hold and the departure each waited a full `--iterator-pause`. A rollback of three query nodes beside iterators that
are closed early passed its test's timeout of 300 s. Such a node now has no hold, and the departure alone waits (`TestPermitWaitsOnlyOnceForMoreViewsThanAReportLists`). Its peers take its first pages meanwhile.
