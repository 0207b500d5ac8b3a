# BUG-609: a Parquet backup loses a field named like a pandas index

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** Every value of the field `__index_level_0__` was null after an export and an import.

**Cause.** Import omitted such a column in any file.

**Fix.** It keeps all columns of an export.

**Test.** `TestExportedFieldNamedLikeAPandasIndexIsRestored` failed without the fix.

**Cost.** None.
