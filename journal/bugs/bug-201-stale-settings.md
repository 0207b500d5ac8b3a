# BUG-201: a proxy without the leader kept old settings

**Finder.** Independent testers (models) of histories, of the clients and of earlier leads.

**Symptom.** Such a proxy ranked by the old metric, ignored tenant isolation and a release, omitted a new collection from the list, or denied that it existed.

**Cause.** Only routing carried settings, nothing showed its age, and a creation had no barrier.

**Fix.** An alteration swaps the record, then the directory, and then runs the barrier. A repetition skips a step only if this leader has completed it. Creations and
restores run the barrier too. A proxy whose names are newer than its routing reads the record from the bucket, or refuses after 2 s. A strong read checks the settings
again after its read index. A list with an unrouted name fails.

**Failed attempts.** None. Expiring the routing was rejected, because reads must continue without coordinators.

**Tests.** `settings_test.go` in the proxy and `TestAlterationReturnsAfterANewDirectoryRevisionAndABarrier`; each fails with the fix disabled. The four cases and their controls pass.

**Replaced assertions.** `TestNameChangeReturnsAfterABarrierOnEveryLogAlsoIfItIsRepeated` and `TestNameIsNotReusedBeforeTheBarrierOfItsPreviousChange` counted no barrier for a
creation. They now count exactly one, and the second also checks that the refused creation stored no name.

**Cost.** Creations and changes of settings need every log. See the [measurements](../measurements/cost-of-fixes.md).
A delete by filter of over 100,000 rows ends with an unknown outcome if settings change between its pages.

**Remains.** Writes and bounded reads may use settings that are 5 s old, as documented. The rules need a fixed proxy and leader.
