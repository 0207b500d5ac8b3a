# BUG-609: a Parquet backup loses a field named like a pandas index

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** Every value of the field `__index_level_0__` was null after an export and an import.

**Cause.** Import omitted such a column in any file.

**Fix.** It keeps all columns of an export.

**Test.** `TestExportedFieldNamedLikeAPandasIndexIsRestored` failed without the fix.

**Cost.** None.

## An unnamed index that holds the IDs

A data frame from `from_dict(orient="index")` has its product IDs in an unnamed index. The import stored 0 of 100 IDs, printed no notice and exited with 0.
The same column appears after any filter or shuffle of a frame, where it holds only old positions, and the file does not say which it is. Importing it always would add
a meaningless field to most files, and fail on collections without dynamic keys. So it is refused until `--rename`, `--key-field` or `--ignore` names it.
Consecutive integers are stored only as a range in the metadata; any range but 0, 1, ... gets the same rule. `TestUnnamedPandasIndexIsImportedOrRefused` tests both.
