# BUG-2605: one slow replica held back the end of a conversion

**Finder.** An independent tester (a model) of 0.6.0, in the upgrade of 250 million rows.

**Symptom.** The last 10 tasks, all of one shard, took 20 s each instead of 5. The status named no blocker.

**Cause.** A commit waited for every replica's download, although one verification suffices. Each shard also got the same number of tasks, so the one with the slowest replica had the most left at the end.

**Fix.** The shard with the most unclaimed old bytes comes first, up to 8 tasks, so a slow replica has work from the start. Once one replica has verified the outputs, a merge or conversion waits as long again for the others, and at least 1 s.
A late download continues under the budget. A node may lack 256 MiB of committed outputs; further commits wait for it. The status names a node whose download is 5 s late.

The early commit mainly keeps small merges going. The conversion itself still ends only when the slow replica has its files, because it pins the old ones until then.

**Tests.** `TestSlowReplicaDelaysNoCommitAndIsABlocker`, `TestCommitsWaitForAReplicaThatLacksTooManyBytes`, `TestCommitWaitsForASlowReplicaIfNoOtherHasVerifiedTheOutputs`, `TestConversionsUseExtraSlotsAndPreferTheShardWithTheMostOldBytes`.

**Cost.** A late replica loads no later flush until it has those outputs.
