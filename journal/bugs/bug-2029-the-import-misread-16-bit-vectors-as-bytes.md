# BUG-2029: the import misread 16-bit vectors as bytes

**Finder.** An independent tester (a model).

**Symptom.** The bulk writer's Parquet and NumPy files were refused, and with `--create` their bytes became components.

**Cause.** The writer stores such a vector as `uint8` values, and the readers did not know the field's type.

**Fix.** For a 16-bit field, twice its dimension of `uint8` values are its bytes. `--create` refuses a `uint8` column of even length in those two layouts.

**Test.** `TestBytesOfA16BitVectorAreDecodedAndNeverInferredAsComponents`.

**Cost.** Real `uint8` components in those layouts need an existing collection.
