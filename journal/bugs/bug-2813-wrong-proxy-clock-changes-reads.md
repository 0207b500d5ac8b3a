# BUG-2813: a proxy's wrong clock hid live rows or returned expired ones

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** With a TTL, even strong reads through that proxy were wrong, and its writes got wrong times.

**Cause.** Each proxy filtered and stamped by its own wall clock.

**Fix.** Proxies follow the [cluster time](../control/cluster-time.md) with their monotonic clocks.

**Tests.** `TestNodeFollowsTheClusterTimeInsteadOfItsWallClock`, `TestNamesAndAliasesHaveTheClusterTime`, `TestMinorityOfWrongClocksDoesNotMoveTheClusterTime`.

**Cost.** A starting proxy makes one more call to the leader.
