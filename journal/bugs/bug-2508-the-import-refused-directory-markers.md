# BUG-2508: the import refused directory markers

**Finder.** An independent tester (a model) of real stores and services.

**Symptom.** `year=2025_$folder$` named no format.

**Cause.** Only markers that end with a slash were skipped.

**Fix.** So are names that end with `_$folder$`, and empty objects whose key is also a directory.

**Test.** `TestDirectoryColumnAppliesAcrossPlainDirectories`, `TestPartOfATableIsRefused`.

**Cost.** None.
