# BUG-611: an import mixes two versions of a file

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** A program rewrote the file in place, and the import succeeded with rows of both versions.

**Cause.** Nothing compared the file with its state at the start.

**Fix.** Its size and modification time are compared before each chunk is sent, and at the end.

**Test.** `TestImportStopsBeforeTheFirstRowOfARewrittenFile` failed without the fix.

**Cost.** One `fstat` per chunk.
