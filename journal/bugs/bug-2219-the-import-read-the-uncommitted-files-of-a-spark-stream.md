# BUG-2219: the import read the uncommitted files of a Spark stream

**Finder.** An independent tester (a model) of earlier testers' leads.

**Symptom.** A file that `_spark_metadata` did not list replaced committed rows.

**Cause.** That directory was skipped as hidden.

**Fix.** It marks a refused table.

**Test.** `TestPartOfATableIsRefused`.

**Cost.** Such a directory must be written as plain files first.
