# BUG-412: a query iterator took quadratic time after filters on 16 fields

**Finder.** An independent tester (a model) of reads.

**Symptom.** After filters on 16 undeclared fields or paths, each page of a query iterator tested every row.

**Cause.** A query requests the sorted index of the primary key like any filter, so the limit of 16 undeclared indexes refused it.

**Fix.** That index is outside the limit, whether a read or another replica asks for it.

**Test.** `TestPagingTakesNoMoreWorkAtTheLimitOfScalarIndexes` counts the work of paging through 20,000 rows. Without the fix, it is 579
units after 20 filters, and 159 after none.

**Cost.** At most one more index per collection, of 5.6 bytes per row.
