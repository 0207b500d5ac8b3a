# BUG-3010: the import stored Parquet variants as strings

**Finder.** An independent tester (a model) of the clients.

**Symptom.** The variant 42 was stored as `"42"`.

**Cause.** Each unknown Arrow type became its text.

**Fix.** Each extension type but UUID is refused by name. JSON inside of a list or a struct still becomes a string, and a geometry is read as any binary column.

**Test.** `TestParquetVariantIsRefusedByName`.

**Cost.** Such a column must be written as JSON.
