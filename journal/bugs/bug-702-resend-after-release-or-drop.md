# BUG-702: a keyed resend went to an alias's new target if the former one was released or dropped

**Finder.** An independent tester (a model) of recorded histories.

**Symptom.** A keyed delete by filter went through an alias. The alias moved, and its former target was released or dropped. The resend deleted 100 of 100 rows of the new target.

**Cause.** The lookup of [BUG-124](bug-124-late-and-repeated-writes.md) runs the call against each former target, and took any error before the write for "not found". It also omitted dropped targets.

**Fix.** A lookup skips the checks that depend on the target's state, and any transient error refuses the call. A proxy keeps the last route of a dropped target for 5 minutes.

**Tests.** `TestKeyedResendKeepsTheRowsOfTheNewTargetAfterAReleaseOrDropOfTheFormerOne` and `TestKeyedWriteIsRefusedIfItsLookupInAFormerTargetFails` fail without the fix.
`TestFormerTargetsOfAnAliasAreRecent` asserted that a dropped target is omitted, and now asserts the opposite.

**Cost.** A program that drops a collection, creates it again and reuses its keys with the same rows within 5 minutes gets the error of [BUG-703](bug-703-replay-after-restore.md). Each keyed write makes one lookup for each collection that has lost its name in that time.

**A proxy that started after the drop** had no schema of the target, from which the ID is derived. The record now also lists the last 8 dropped collections of a name, and a proxy reads each one's record once.
`TestKeyedResendIsFoundInACollectionThatWasDroppedBeforeTheProxyStarted` shows it.

**A purge** removes that record; see [BUG-124](bug-124-late-and-repeated-writes.md#purged-targets-and-rebuilt-rows).
