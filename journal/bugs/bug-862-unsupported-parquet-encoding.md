# BUG-862: an import called an intact Parquet file damaged

**Finder.** An independent tester (a model) of the core.

**Symptom.** A decimal column with the encoding `DELTA_BYTE_ARRAY` got `the Parquet file is damaged`, without a column name. An INT96 timestamp of the year 9999 was refused by name, but the manual did not say so.

**Cause.** arrow-go 18.9.0 reads neither. It panics on the first, and every panic was reported as damage.

**Fix.** The error names the column, the cause and an encoding that works. Both files are still refused, and the manual lists them.

**Test.** `TestUnsupportedEncodingIsRefusedByColumnAndNotAsDamage`.

**Cost.** None.
