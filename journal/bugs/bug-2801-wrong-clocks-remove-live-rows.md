# BUG-2801: wrong clocks removed live rows, and purged collections early

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** Setting a TTL again removed live rows if the proxy's and the leader's clocks were ahead. The leader's alone removed rows a tenth early, and purged dropped collections early.

**Cause.** A new expiry clock started at a wall clock, the running one caught up with it, and the retention was a difference of wall clocks.

**Fix.** [The cluster time](../control/cluster-time.md) outvotes a minority, and records a jump of the majority as a gap, which no removal or purge counts. That entry has what remains.

**Tests.** `TestJumpOfEveryClockRemovesNoLiveRow`, `TestJumpOfEveryClockPurgesNoCollectionEarly`, `TestElapsedTimeIsNeverOverestimated`. No process with a wrong clock was run: Go reads the clock without libc.

**Cost.** One call per node, and one etcd write, every 2 s.

**Regression.** After most clocks had been ahead for longer than a TTL, new rows expired late by their whole error. Since 0.8.0 the stored clock gains at most 10% after a gap, as in 0.6.0.
`TestExpiryClockGainsATenthAtMostWhileMostClocksAreAhead` shows that, and `TestKnownBugRowsExpireLateAfterMostClocksWereAhead` the remaining tenth.
