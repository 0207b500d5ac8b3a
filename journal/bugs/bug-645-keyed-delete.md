# BUG-645: a keyed delete by filter applied twice

**Finder.** An independent tester (a model) of the order of writes.

**Symptom.** A delayed first attempt was logged during its resend, which then deleted a row that had been inserted in between.

**Cause.** The fix of [BUG-124](bug-124-late-and-repeated-writes.md) looked for the first attempt only once, and revocations do not stop deletes by filter.

**Fix.** The lookup follows every token. An attempt that is logged later conflicts, and is found in the next round.

**Test.** `TestKeyedDeleteFindsAFirstAttemptThatIsLoggedDuringItsRead` fails without the fix.

**Cost.** One call per log after each conflict.
