# BUG-202: a new search iterator reads the view of another

**Finder:** an independent tester (a model) of reads.

**Symptom.** About 1 first page in 30,000, with 8 replicas, returned a row version that an acknowledged upsert had replaced.

**Cause.** A replica found retained views by a 30-bit random ID, also for a first page.

**Fix.** A first page always takes the current view, and replaces an entry with its key. A node recognizes it by the absence of the required feature `iteration_views`, so the fix also
holds behind a proxy of a3fa6a5. The key now has a hash of the query vector, the filter and the output fields beside the ID, so only iterators of the same query can replace each other's view.

**Failed attempts:** none. A longer ID does not fit in the timestamp, which is all that the first iterator protocol returns.

**Test:** `TestFirstPageIgnoresAnEarlierViewWithItsID`. The tester's script saw 0 stale pages in 784,200.

**Cost:** one encoding of the filter per page; not measured.

**Remaining:** a query node of a3fa6a5 has the bug until it is upgraded.
