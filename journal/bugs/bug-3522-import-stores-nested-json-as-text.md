# BUG-3522: the import stored a nested Parquet JSON value as a string

**Finder.** An independent tester (a model) of the clients and connectors. 0.7.0 has it too.

**Symptom.** Filters missed the values of the DuckDB columns `STRUCT(attributes JSON)`, `JSON[]` and `MAP(VARCHAR, JSON)`.

**Cause.** The Arrow reader drops the logical type JSON, and the import restored it only for a whole column.

**Fix.** Each column has a tree of its leaves' types, which the conversion follows. Invalid JSON in a leaf stops the import.

**Test.** `TestNestedParquetJSONKeepsItsType`.

**Cost.** Each such value is validated.
