# BUG-2811: a hard minority of a class can have a low recall (partly fixed)

**Finder.** An independent tester (a model), with [queries for attributes that the lists do not follow](../search/hard-queries.md#queries-far-from-every-centroid).

**Symptom.** 5% of a class's queries had a recall of 0.68, while `status` showed 0.98. A constant of the stopping rule covers that shape. The same rows by L2, with queries that have no offset, still had 0.86.

**Cause.** Audits test the mean loss of a class, and all its queries had one effort.

**Fix.** [Each range of the ranking's difficulty is a class of its own](../search/difficulty-ranges.md), and `status` shows the range with the lowest recall.

**Open.** A minority that shares its range with several times as many easy queries. In the shape above, a minority of 20% rises from 0.86 to 0.96, one of 5% to 0.875, and one of 1% not at all.
That entry has a measured variant that gains part of the rest, and what is left to try.

**Tests.** `TestDifficultQueriesGetTheEffortOfTheirOwnAuditsOnceAllProxiesHaveTheFeature`, `TestAuditsOfABatchSelectTheVectorsOfTheirDifficultyRange`, `TestEachVectorOfABatchHasTheEffortOfItsDifficultyRange`,
`TestMeterShowsTheDifficultyRangeWithTheLowestRecall`. `TestKnownBugHardMinorityOfAClassReachesTheTarget` gives the controller the simulated losses of the open case.

**Cost.** Up to three proofs instead of one. The entry has the CPU time.
