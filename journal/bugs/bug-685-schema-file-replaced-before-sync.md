# BUG-685: a failed JSON Lines export replaced the schema file of the earlier one

**Finder.** An independent tester (a model) of the operator's tools, by reading.

**Symptom.** If the sync of the rows failed, the export reported the error and kept the earlier rows, but `FILE.schema.json` was the new one.

**Cause.** The schema file was written and renamed before the rows were synced.

**Fix.** Both files are written and synced under temporary names before either is renamed.

**Test.** `TestFailedSyncOfTheRowsKeepsBothFilesOfTheEarlierExport`.

**Cost.** None.

## The two renames

No system call renames two files. A crash between the renames left the new schema with the earlier rows.

| Option | Defect |
| --- | --- |
| Swap the renames | The other mixed pair |
| The schema file has a hash of the rows | Users edit the rows on purpose. |
| The schema file names the rows' `.partial` file, and import refuses while that exists | A cleanup of `.partial` files, or a copy of the pair, hides the mismatch. |
| **Rename a notice over the schema file, then the rows, then the schema** | Chosen. The pair itself says that it is incomplete. |

The directory is synced after each rename, so that a power loss keeps their order. An older `seguectl` finds no schema in the notice, and cannot create a collection from it.

**Test.** `TestImportRefusesTheFilesOfAnExportThatFailedBetweenItsRenames`. **Cost.** One small file and two directory syncs per JSON Lines export.
