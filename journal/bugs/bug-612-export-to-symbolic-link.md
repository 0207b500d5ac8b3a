# BUG-612: an export replaces a symbolic link

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** The link became a file, and its target kept the previous backup.

**Cause.** The rename used the unresolved path.

**Fix.** The link is resolved first. A link without a target is an error.

**Failed attempt.** The first version wrote the schema of JSON Lines beside the link, so the target kept an old one. An independent tester (a model) of the fix found that.

**Test.** `TestExportReplacesTheTargetOfASymbolicLink` failed without the fix.

**Cost.** None.
