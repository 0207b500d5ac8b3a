# BUG-3251: a split drops the replica with an iterator's last view

**Finder.** An independent tester (a model) of the searches.

**Symptom.** A split ended the wait of a decommission, and the iterator expired.

**Cause.** The children went only to the parent's permanent holders.

**Fix.** They go to each serving holder, and the routing waits for those with views. See [departing replicas](../search/departing-replicas.md).

**Test.** `TestPlannedOperationsEndAndExpireNoIteratorOfASteadyStream`, `TestSplitWaitsForTheChildrenOnANodeWithViews`.

**Cost.** A departing node loads the children.
