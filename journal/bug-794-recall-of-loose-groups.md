# BUG-794: recall of 0.93 outside loose groups

**Finder.** A developer (a model), in a package test for [BUG-319](bug-319-phases-and-attempts.md). An independent tester (a model) of recall confirmed it on a cluster.

**State.** Open, with a mitigation.

**Symptom.** One shard has a million 128-d rows in groups of about 200, whose deviation is 0.75 times that of their centers. 250 queries outside the groups have a mean recall@10 of 0.932.
A deviation of 0.7 gives 0.995, and 0.8 gives 0.959. Eighteen such sets of 100,000 to 400,000 rows had at least 0.985.

**Cause.** Some queries show none of the signs of [BUG-207](bug-207-recall-of-correlated-rows.md), and so get no second pass. They probe slightly too few lists for `isWideSearch`.

**Failed attempts.**

| Change | Recall | Bytes read |
| --- | --- | --- |
| `maxDependentDistance` of 0.4 | 0.932 | The same |
| `sharedErrorDeviations` of 4, and `maxMissedShare` of 0.002 | 0.936 | 43% more |

**Mitigation.** `minWideShare` is 1/16 instead of 1/8. It was chosen on the first set below, and then measured on the others, each of a million rows.

| Rows per group, deviation | Recall before | After |
| --- | --- | --- |
| 200, 0.75 | 0.932 | 0.968 |
| 200, 0.78 | 0.948 | 0.981 |
| 100, 0.7 | 0.977 | 0.988 |
| 100, 0.75 | 0.986 | 0.988 |
| 200, 0.72; 500, 0.8; 500, 0.85 | At least 0.996 | The same |

A search whose `nprobe` covered every list then had less recall than a default one, because it got no second pass. It now gets one.

The tester's sets show that this is no fix. Each has a million rows in groups of 200 with a deviation of 0.75, and element i is scaled by i^-decay.

| Metric, shards, decay, training rows | Recall with 1/8 | 1/16 | 1/32 |
| --- | --- | --- | --- |
| Cosine, 1, 0.4, 750,000 | 0.864 | 0.879 | 0.933 |
| The same with another seed | 0.927 | 0.934 | 0.967 |
| L2, 1, 0.3, default | 0.903 | 0.964 | Not run |
| Cosine, 4, 0.3, default | 0.934 | 0.956 | Not run |

**Tests.** `TestKnownBugRecallOutsideLooseGroupsIsLowAfterGrowth` has 0.90. The mitigation has `TestRecallOutsideLooseGroupsInAMillionRows`, which takes a minute, and `TestOnlyAFixedProbeCountLowersRecall`.

**Cost.** The median CPU time of a search in `headline` rose by 25%. That load already saturated its one host ([BUG-319](bug-319-saturated-host.md)), so more searches fail there.
Three alternated runs by the method of [performance.md](../docs/performance.md), none with a violation:

| | 78bb1b7 | With 1/16 |
| --- | --- | --- |
| Server CPU µs per search | 2,414, 2,223, 2,188 | 3,070, 2,633, 2,776 |
| Failed searches | 127,954, 139,829, 50,114 | 859,637, 359,818, 377,244 |
