# BUG-3801: an import ignored a rename to `$partition`

**Finder.** An independent tester (a model) of the fix of BUG-3527. It was never released.

**Symptom.** `--rename 'region=$partition'` on a JSON Lines export put every row into `_default`, with the dynamic key `$partition`, and succeeded.

**Cause.** In a file whose definition lists no partition, that name was always a dynamic key.

**Fix.** A rename to that name makes it the partition column. It costs nothing.

**Test.** `TestRenamedColumnOfAnExportSelectsThePartitions`.

The tester also saw once that an export omits a masked key whose values are all JSON null. That was not examined.
