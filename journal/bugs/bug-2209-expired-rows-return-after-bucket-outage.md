# BUG-2209: expired rows returned after a bucket outage

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** After an outage of 40 s, 10 of 10 expired rows returned when the TTL was turned off.

**Cause.** A failed swap discarded the time that it should have stored.

**Fix.** [One cluster time](../control/cluster-time.md), from which each swap stores an absolute clock.

**Tests.** `TestExpiredRowsStayRemovedWhenTheTTLIsTurnedOff`.
