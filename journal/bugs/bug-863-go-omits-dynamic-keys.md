# BUG-863: a Go client lost its dynamic keys after an alias had moved

**Finder.** An independent tester (a model) of the proxy's fixes.

**Symptom.** An alias moved from a collection without dynamic keys to one with them. 50 of 50 acknowledged row-based writes of a running Go client then lacked their dynamic key. a3fa6a5 does the same.

**Cause.** The SDK discards undeclared keys if its cached schema has no dynamic field. The fix of BUG-119 makes it reload only for an added field that is nullable or has a default.

**Fix.** The dynamic field counts as added too.

**Test.** `TestGoWriteThatOmitsAnAddedDynamicFieldGetsASchemaMismatch`. The finder's script loses 0 of 50.

**Regression.** After the alias had moved back, another independent tester (a model) saw 50 of 50 writes fail, although they had no dynamic key.
A dynamic column without keys is now ignored: `TestCollectionWithoutDynamicKeysAcceptsOnlyAnEmptyDynamicColumn`.

**Cost.** One repeated call for each Go client and move.
