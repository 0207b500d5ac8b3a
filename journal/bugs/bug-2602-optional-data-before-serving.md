# BUG-2602: a replica built optional structures while searches failed

**Finder.** The full-size run of 0.6.0, and an independent tester (a model) who reduced it to a case.

**Symptom.** While its only peer refused searches, a restarted replica spent two thirds of its load on resident copies, ordered codes and 4-bit rows. A shard without any replica waited for the last two as well.

**Cause.** A load had no point between its structures at which it could serve, and the leader counted an overloaded peer as healthy.

**Fix.** A load has [stages](../search/first-load.md). Query nodes report saturation, and the leader marks a shard whose serving replicas are all saturated. A replica of such a shard, or of an unserved one, serves once it has its merged and scalar indexes.
It reports that it is incomplete until it has the rest. A peer or a leader of 0.7.0 reports or marks no saturation, so beside one only an unserved shard is urgent.

**Tests.** `TestReplicaServesBeforeItIsCompleteOnlyIfReadsWaitForIt`, `TestAssignmentIsOverloadedOnlyWhileASaturatedReplicaLacksAPeer`, `TestFirstLoadDefersOrderedCodesAndCompactRowsUntilUpdate`.

**Cost.** The reads of an incomplete replica take about a quarter longer, and the rest of its load yields to them.
