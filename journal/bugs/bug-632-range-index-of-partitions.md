# BUG-632: import drops the named index of a partitioned pandas data set

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** The rows got hashed keys in place of their consecutive IDs, without a notice.

**Cause.** pandas stores such an index only as the range of the whole frame. Import omitted it if its length differed from the file's row count.

**Fix.** It refuses that file, and names `index=True` and `--ignore`. A file whose rows another program has only reordered shows no sign of it.

**Test.** `TestNamedRangeIndexOfOtherRowsIsRefused` failed without the fix.

**Cost.** None.
