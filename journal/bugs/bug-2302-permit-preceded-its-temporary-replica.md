# BUG-2302: a permit preceded its temporary replica

**Finder.** An independent tester (a model) of restarts under load.

**Symptom.** A node waited for a temporary replica beside a slow peer. When it lost CPU time itself, it got its permit, and up to 16,000 searches failed.

**Cause.** The peer's speed was relative to that of the stopping node, and one good sample granted the permit.

**Fix.** The estimate uses the peer's own time per read and the cores that it gets, and its peak counts for 15 to 30 s. [The prediction](../control/permit-prediction.md) has the measurements.

**Test.** `TestPermitDoesNotPrecedeItsCopyWhenTheRestartingNodeSlowsDown` and `TestOnlyALastingDecreaseOfTheEstimateGrantsAPermit`.

**Cost.** A permit follows a peer's recovery by up to 30 s.
