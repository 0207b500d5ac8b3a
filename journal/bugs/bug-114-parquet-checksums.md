# BUG-114: import ignores Parquet page checksums, and export writes none

**Finder.** An independent tester (a model) of open leads.

**Symptom.** One flipped bit turned key 40 into 32, which lost one row and replaced another. The import succeeded.

**Cause.** arrow-go 18.9 neither writes nor verifies the CRC of a page.

**Fix.** Export writes with parquet-go, which stores it. Import verifies the checksums of all files before its first change.
pyarrow, polars and DuckDB read equal tables from the old and the new export of two collections with nulls, arrays and dynamic keys,
and a3fa6a5's `seguectl` imports the new files.

**Rejected.** A checksum of the whole file in its metadata: pyarrow copies the metadata when it rewrites a file, which would then be refused.

**Failed attempt.** With one row group per page of rows, parquet-go's limit of 32,767 groups ended an export at about 256 GiB. An independent tester (a model)
of the fix found that. Row groups now grow (`TestParquetExportHoldsMorePagesThanAFileHasRowGroups`).

**Test.** `TestDamagedPageOfAnExportStopsTheImportBeforeAnyChange` failed without the fix.

**Cost.** Import reads a file with checksums twice. An export of 300,000 128-d rows took 2.6 to 2.8 CPU seconds in `seguectl` instead of
1.0 to 1.1 (three alternated runs on a busy host).

**Outside the fix.** Parquet defines no checksum of page headers or the footer, and the other three formats have none at all.
