# BUG-3780: an upgrade from 0.7.0 takes a raised effort from the difficult queries (fixed)

**Finder.** An independent tester (a model) of the searches, by reading. Its script failed its setup three times, because its queries had a recall of 0.954 or more at the default effort. So unit tests show the bug, and no cluster has.

**Symptom.** Audits of 0.6.0 or 0.7.0 have raised a class above the default effort, because its difficult queries had a low recall. After the upgrade, those queries have the default again, until new audits refute it. That can take thousands of searches, or far longer for a class that is not busy.

**Cause.** 0.8.0 divides a class into [difficulty ranges](../search/difficulty-ranges.md). The easiest keeps the class's ID, and so its effort. The other two are new classes.

**Fix.** While the first range has an effort above the default, a proxy uses at least that for the others. The leader starts a new class at the effort of its first audit, if that is above the default.
So a difficult range keeps the raised effort until its own proof, also after the easy queries have earned a lower one. The proxies switch together, by the feature `shared_raised_effort`, so that their pages agree.

| Option | Why not |
| --- | --- |
| The leader copies each raised effort to the IDs of the other ranges | A stored calibration does not say whether an ID is that of a first range, or whether it was divided. The leader can also be the last node to restart. |
| Only a range without an entry inherits the effort | A calibration omits an unsettled class at the default. Its effort would fall when it settles, without a write, and so change pages. |

**Tests.** `TestDifficultQueriesKeepAnEffortThatWasRaisedBeforeTheDivisionIntoRanges` and `TestNewClassKeepsTheRaisedEffortOfItsFirstAuditUntilAProof`. Both failed before the fix.

**Cost.** None unless audits have refuted the default for the first range. Then the other ranges cannot have less, as in 0.7.0, and their hits can change once when the last proxy of 0.8.0 is replaced.
