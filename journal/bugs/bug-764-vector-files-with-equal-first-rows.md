# BUG-764: a second vector file replaced the rows of the first

**Finder.** An independent tester (a model) of the clients and connectors.

**Symptom.** Two `npy` files began with the same row of zeros. The import of the second replaced the rows of the first, and succeeded.

**Cause.** Only the first row told a repeated import from that of another file.

**Fix.** Without `--first-key`, the import reads the keys of each request first, and stops if one holds other values.

**Test.** `TestASecondFileWithTheSameFirstRowsDoesNotReplaceTheFirst`.

**Cost.** One sequential read for each 4,096 rows; not measured. A repetition after a change of a stored row needs `--first-key 0`.

**Concurrent imports** are part of [BUG-113](bug-113-hashed-import-keys.md#concurrent-imports).
