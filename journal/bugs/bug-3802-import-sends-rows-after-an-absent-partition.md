# BUG-3802: an import sent rows that follow one of an absent partition

**Finder.** An independent tester (a model) of the fix of BUG-3527. It was never released.

**Symptom.** Later rows of the same buffer were written, and the error named no row.

**Cause.** Each partition was checked just before its own request, in the order of the names.

**Fix.** All of a buffer's partitions are checked before its first request, in the order of the rows. That costs one map lookup for each row.

**Test.** `TestImportSendsNoRowAfterOneOfAnAbsentPartition`.
