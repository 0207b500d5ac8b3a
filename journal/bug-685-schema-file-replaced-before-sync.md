# BUG-685: a failed JSON Lines export replaced the schema file of the earlier one

**Finder.** An independent tester (a model) of the operator's tools, by reading.

**Symptom.** If the sync of the rows failed, the export reported the error and kept the earlier rows, but `FILE.schema.json` was the new one.

**Cause.** The schema file was written and renamed before the rows were synced.

**Fix.** Both files are written and synced under temporary names before either is renamed.

**Test.** `TestFailedSyncOfTheRowsKeepsBothFilesOfTheEarlierExport`.

**Cost.** None.

**Remaining.** No system call renames two files. A crash between the two consecutive renames, or a failure of the second, leaves the new
schema with the earlier rows. A Parquet export is one file. `TestKnownBugFailureBetweenTwoRenamesMixesTwoExports` shows it.
