# BUG-2201: reads omit rows that had left a dropped partition

**Finder.** An independent tester (a model) of the reads.

**Symptom.** After an upsert had moved 100 rows to `_default` and their former partition was dropped, default reads returned the count 0, for as long as a replica lagged.

**Cause.** The replica applied the drop at its own log position. A lowered TTL, the expiry cutoff, and files that omit removed rows had the same defect.

**Fix and cost.** See [the design](../search/removal-order.md).

**Tests.** `TestPartitionDropAppliesAfterTheWritesThatPrecedeIt`, `TestFilesThatOmitADroppedPartitionServeAfterTheWritesThatPrecedeTheDrop` and
`TestReadOfANewTTLWaitsForTheWritesThatPrecedeIt` fail without the fix.
