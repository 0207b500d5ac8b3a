# BUG-2025: the import omitted the column of an outer directory

**Finder.** An independent tester (a model) of the clients.

**Symptom.** The rows of `country=de/job/part-0.json` got the default country.

**Cause.** The search for `NAME=VALUE` directories ended at the first other one.

**Fix.** It passes each directory up to the argument. Above that, the old rule stays, because a path such as `run=3/output` describes no row. Two values for one column are refused.

**Test.** `TestDirectoryColumnAppliesAcrossPlainDirectories`.

**Cost.** A collection without that field or a dynamic one now needs `--ignore`.
