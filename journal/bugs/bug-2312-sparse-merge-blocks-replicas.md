# BUG-2312: a merge of sparse vectors stopped a collection

**Finder.** An independent tester (a model) of the limits.

**Symptom.** With a term index of 31% of the query nodes' memory, no replica could load a merge of the shard. Writes, and often reads, failed until a restart.

**Cause.** The term indexes were on the heap, and a load needs those of the inputs and of the outputs at once.

**Fix.** A segment's postings and its dictionary move to an unnamed file of the cache after their build, so the heap holds one build and 8 bytes per row. Searches make them resident, or else verify them. `EstimateReplicaDemand` counts the build and the file. See [the decision](../search/memory-per-row.md#term-indexes).

**Tests.** `TestTermIndexOfASegmentIsInAFileUntilItIsSearched` and `TestSparseSearchFailsIfItsTermIndexHasChangedSilently`.

**Cost.** The cache disk holds the indexes. A search of an index that is not resident computes the checksums of its terms' whole lists.
On 200,000 synthetic texts of 50 words and a busy host, a search of four terms took 162 and 186 µs before, 177 and 182 µs without checksums, and 312 and 334 µs with them.

**Result.** The finder's case passed three times. In two runs on a host with a load average above 100, one upsert was refused for over 20 s, after which writes resumed; the logs of one of them show that it followed the merge, and no refusal of memory. A replica loads no flush while it builds the indexes of a merge.
