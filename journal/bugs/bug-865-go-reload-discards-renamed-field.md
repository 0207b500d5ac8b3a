# BUG-865: a Go client's reload discarded the value of a renamed field

**Finder.** An independent tester (a model) of the proxy's fixes.

**Symptom.** An alias moved to a collection in which a nullable field had another name. 10 of 10 row-based writes were acknowledged without that value.

**Cause.** The new name counts as an added field, so the fix of BUG-119 made the client reload its schema. It then discarded the value of the old name.

**Fix.** A write with a value that the collection cannot store is refused with status 1100, which causes no reload.

**Test.** `TestGoWriteIsRefusedIfAReloadWouldDiscardAValue`.

**Regression.** The first version also refused dynamic keys that had all become fields, as another independent tester (a model) found: `TestGoWriteReloadsIfEachDynamicKeyHasBecomeAField`.

**Cost.** Such a client must restart, also if its rows have both names.

**Not examined.** By the code, a write without the removed field's value can still cause a reload. The client then discards that value from later rows, as a new client does.
