# BUG-3503: `repair` removed a segment whose copy was in an unreadable cache directory

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** The bucket had lost a segment, and a running node could not read its cache directory. `repair --yes` ended with 0 of 2,000 rows, although the copy was intact.

**Cause.** The fix of [BUG-3122](bug-3122-repair-ignores-unopenable-copy.md) required that `stat` shows the file, and missed the path on which the directory itself fails.

**Fix.** A node reports no copy only if it has seen that the file is absent or corrupt.

**Test.** `TestCopyInADirectoryThatCannotBeReadIsNotReportedAsAbsent`.

**Cost.** A node with a dead disk keeps such a repair waiting until it is stopped. The remedy names it.
