# BUG-604: a shard that was lost together with the leader stayed unserved

**Finder.** The developers' own tests.

**Symptom.** It was loaded elsewhere only after `--crash-grace-period`.

**Cause.** A new leader expected every node of the stored assignment to connect within moments, as at a start of the whole cluster.

**Fix.** If any node reports replicas or logs from before the term, the leader waits 3.5 s for the others.

**Test.** `TestShardThatIsLostWithTheLeaderIsLoadedBeforeTheGracePeriodEnds`.
