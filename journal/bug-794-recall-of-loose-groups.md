# BUG-794: recall of 0.93 outside loose groups

**Finder.** A developer (a model), in a package test for [BUG-319](bug-319-phases-and-attempts.md). It was not run on a cluster.

**State.** Open.

**Symptom.** One shard has a million 128-d rows in groups of about 200, whose deviation is 0.75 times that of their centers. 250 queries outside the groups have a mean recall@10 of 0.932.
A deviation of 0.7 gives 0.995, and 0.8 gives 0.959. Eighteen such sets of 100,000 to 400,000 rows had at least 0.985.

**Cause.** Some queries show none of the signs of [BUG-207](bug-207-recall-of-correlated-rows.md), and so get no second pass. They probe slightly too few lists for `isWideSearch`.

**Attempts.**

| Change | Recall | Bytes read |
| --- | --- | --- |
| `maxDependentDistance` of 0.4 | 0.932 | The same |
| `sharedErrorDeviations` of 4, and `maxMissedShare` of 0.002 | 0.936 | 43% more |
| `minWideShare` of 1/16 | 0.968 | 7% more |

The last fixes this set, but was not applied. It starts the second pass for more searches, and that pass already saturates `headline` (BUG-319). Its cost there was not measured.

**Test.** `TestKnownBugLooseGroupsInAMillionRowsHaveLowRecall`, which takes a minute.
