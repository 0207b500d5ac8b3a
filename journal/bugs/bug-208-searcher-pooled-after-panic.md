# BUG-208: a searcher is reused after a panic

**Finder:** an independent tester (a model) of reads.

**Symptom.** After a page fault in one search, later searches returned hits outside their filter, or failed with `internal error`.

**Cause.** A deferred `Release` pooled the searcher with the queued rows of its unfinished search.

**Fix.** `Release` drops a searcher whose `Search` has not returned. The other deferred releases, in `Rank` and `Assign`, pool only memory that each call overwrites.

**Test:** `TestPanicOfASearchLeavesNoRowsForTheNext`. No attempt failed, and nothing remains. The cost is two stores per search.
