# BUG-2839: a restore dropped the TTL without a trace

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** The rows of a restored snapshot or backup never expired, and nothing showed that or the former value.

**Cause.** A restore turns the TTL off, because an old snapshot would otherwise be empty.

**Fix.** The record keeps the value as suspended, and `seguectl status` shows it until a client sets or drops the property. Resuming the TTL at the restore was rejected: write times are in the files, so the rows of an old snapshot would be removed for good within seconds. An export's merged partitions and omitted masked keys are unchanged.

**Tests.** `TestRestoreKeepsTheTTLSuspendedUntilAClientSetsOrDropsOne`.
