# BUG-2207: rows that a lowered TTL had removed returned

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** A count went from 10 to 0 and back to 10 when a TTL was lowered and raised at once.

**Cause.** The stored clock was up to one interval of the long TTL old, and capped the cutoff at two intervals of the short one.

**Fix.** [One cluster time](../control/cluster-time.md), from which each swap stores an absolute clock. The swap of a TTL change advances it first.

**Tests.** `TestExpiredRowsStayRemovedWhenTheTTLIsTurnedOff`.
