# BUG-2503: an added field stopped an import

**Finder.** An independent tester (a model).

**Symptom.** The import failed with status 109.

**Cause.** It kept the schema timestamp of its start.

**Fix.** After that status it describes the collection, and sends the same columns with the same key and the new timestamp. It stops if the collection is another one, or if a dynamic key of the rows has become a field.

**Test.** `TestImportContinuesAfterAnAddedFieldThatItsRowsLack`.

**Cost.** After an added field, the dynamic keys of each request are scanned.
