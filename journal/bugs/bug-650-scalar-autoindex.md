# BUG-650: the Go client's automatic scalar index is refused

**Finder.** An independent tester (a model) of the fixes. No release had this bug.

**Symptom.** `NewAutoIndex(entity.COSINE)` failed on a scalar field, although that constructor requires a metric.

**Cause.** The fix of BUG-209 took a metric for a sign of a wrong field name.

**Fix.** Only an undeclared name is refused. The test's row for a declared scalar field now expects success, as on a3fa6a5. `TestExportOfAnyCollectionRestores` uses an index on a dynamic key for the refusal that import adapts.

**Test.** `TestIndexThatMayBeMeantForAVectorFieldIsRefusedOnAnother` failed without the fix.

**Cost.** None.
