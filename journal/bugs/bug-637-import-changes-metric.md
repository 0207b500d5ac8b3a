# BUG-637: `import --create` changes the metric of an existing collection

**Finder.** An independent tester (a model) of the fixes to import.

**Symptom.** After `drop_index`, an import with `--create` turned L2 into COSINE, without a notice.

**Cause.** It took a field without an index for an interrupted creation.

**Fix.** It creates no index on a field that has a metric.

**Test.** `TestExportKeepsTheMetricOfADroppedIndex` failed without the fix.

**Cost.** None.
