# BUG-317: a mistyped flag prints a secret, and an export widens permissions

**Finder.** An independent tester (a model) of open leads.

| Symptom | Cause | Fix | Test, which failed without it |
| --- | --- | --- | --- |
| `-token=VALUE` printed the value. So did `---token=`, `--token:`, a quoted `--token VALUE` and an em dash. | The flag parser's errors quote the whole argument. | All four binaries end such an error after the flag's name. | `TestMistypedFlagIsReportedWithoutItsValue` |
| An export over a file of mode 0600 left mode 0644. | The temporary file had the default mode. | It is created with the mode of the file that it replaces. | `TestExportKeepsThePermissionsOfTheFilesThatItReplaces` |

**Cost.** None. The replaced file's owner and group are those of a new file, as before.
