# BUG-758: an alias change interrupted its new collection's deletes by filter

**Finder.** `segue-dev verify --outage 60s`, seeds 4 and 5, on a saturated host. No release has this bug.

**Symptom.** Deletes by filter under the collection's own name ended with `the settings have changed`, some with an unknown outcome. No row was wrong.

**Cause.** The fix of [BUG-124](bug-124-late-and-repeated-writes.md) stores a name's former targets in the record, and a proxy took every attribute for a setting. Each new alias also left one more attribute.

**Fix.** The comparison omits the attributes of other names. A record keeps the former targets of 128 names.

**Tests.** `TestMoveOfAnotherNameToACollectionDoesNotInterruptItsRequests` and `TestRecordKeepsTheFormerTargetsOfALimitedNumberOfNames`.

**Cost.** Beyond 128 names of one collection, a proxy that has just started can lack a name's former targets.
