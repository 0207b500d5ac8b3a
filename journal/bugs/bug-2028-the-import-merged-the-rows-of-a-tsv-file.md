# BUG-2028: the import merged the rows of a TSV file

**Finder.** An independent tester (a model) of the clients.

**Symptom.** Five rows with two stray quotes became three. An inch mark stopped the import.

**Cause.** TSV was read with the quoting of CSV.

**Fix.** A quote inside of a TSV value is text. A quoted value is refused if the file may have no quoting. See [the decision](../protocol/import-ambiguity.md).

**Test.** `TestDelimitedTextKeepsItsValuesOrIsRefused`.

**Cost.** Such a file needs `--format csv --delimiter '\t'`. A value such as `"a, b"` still counts as quoted.
