# BUG-2206: expired rows returned after an undrop

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** After an undrop, 10 of 10 expired rows returned when the TTL was raised, and in a snapshot.

**Cause.** The expiry clock skipped dropped collections, caught up by 10%, and capped the cutoff of a TTL change.

**Fix.** [One cluster time](../control/cluster-time.md), from which each swap stores an absolute clock. Dropped collections keep expiring.

**Tests.** `TestExpiredRowsStayRemovedWhenTheTTLIsTurnedOff`.

**Cost.** A dropped collection with a TTL keeps its periodic swap.
