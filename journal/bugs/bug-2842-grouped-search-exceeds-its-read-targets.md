# BUG-2842: a grouped search reads more than its targets

**Finder.** A review of the measurements, by a model. An independent tester (a model) judged that the two earlier bounds of the tests were not wrong.

**Symptom.** Grouped searches cost up to 6 times a plain one, against a target of 3. With a group for each cluster, a search reads 2.28 MB against 1.7 MB, and with groups of very different sizes 1.06 MB against 1.

**Cause.** A round with a quota met both bounds by ending early, which [lost a sixth of the nearest groups](bug-2214-grouping-misses-nearest-groups.md). It was deleted, and the bounds were raised with it.

**Not fixed.** No cheaper stopping rule was tried that keeps the recall.

**Tests.** `TestKnownBugGroupedSearchExceedsItsReadTargets` has the earlier bounds. The raised ones stay in the tests of the recall, so that a further rise fails.
