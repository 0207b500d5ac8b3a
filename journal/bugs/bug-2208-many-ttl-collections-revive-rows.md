# BUG-2208: with 200 TTL collections, a TTL change revived rows

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** Raising or dropping one TTL revived 12 to 39 rows in 10 of 12 collections.

**Cause.** One round of sequential swaps took longer than two intervals.

**Fix.** [One cluster time](../control/cluster-time.md), from which each swap stores an absolute clock. 16 swaps run at once.

**Tests.** `TestExpiredRowsStayRemovedWhenTheTTLIsTurnedOff`. Its scenario of delayed swaps covers this cause.
