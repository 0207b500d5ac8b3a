# BUG-612: an export replaces a symbolic link

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** The link became a file, and its target kept the previous backup.

**Cause.** The rename used the unresolved path.

**Fix.** The link is resolved first. A link without a target is an error.

**Test.** `TestExportReplacesTheTargetOfASymbolicLink` failed without the fix.

**Cost.** None.
