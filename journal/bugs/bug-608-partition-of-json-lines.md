# BUG-608: a partition column of JSON Lines depends on the first line

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** If only the first line had the key of a `NAME=VALUE` directory, the other rows lost that value. If only a later line had it, the import failed.

**Cause.** The first line's keys decided for the whole file.

**Fix.** Each line decides.

**Test.** `TestEachLineDecidesWhetherItOverridesAPartition` failed without the fix.

**Cost.** Not measured.
