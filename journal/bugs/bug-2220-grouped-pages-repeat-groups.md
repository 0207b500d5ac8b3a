# BUG-2220: the pages of an exact grouped search repeat groups

**Finder.** An independent tester (a model) of the reads.

**Symptom.** 20 pages of 10 repeated 6 groups, whose scores were equal in float32.

**Cause.** The groups were selected by their float64 distances, then ordered by score and key, and only then cut at the offset.

**Fix.** The page is cut in the order of the selection, and ordered afterwards.

**Test.** `TestGroupsStayInTheOrderOfTheirFloat64Distances`, `TestGroupedPageIsCutBeforeItIsOrderedByKey`.

**Cost.** None.
