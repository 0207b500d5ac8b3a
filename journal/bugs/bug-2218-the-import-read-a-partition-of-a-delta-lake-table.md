# BUG-2218: the import read a partition of a Delta Lake table

**Finder.** An independent tester (a model) of real stores and services.

**Symptom.** `import table/year=2026` stored deleted and outdated rows.

**Cause.** The table's markers were sought only below the argument.

**Fix.** They are also sought in its directory, and upwards through `NAME=VALUE` and `data` directories. A listing that the credentials do not allow counts as no marker.

**Test.** `TestPartOfATableIsRefused`.

**Cost.** Six listings per directory on S3. A list of a table's current files is refused too, since a shell pattern looks the same.
