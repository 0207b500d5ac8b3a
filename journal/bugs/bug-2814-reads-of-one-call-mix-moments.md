# BUG-2814: the reads of one call see different moments

**Finder.** An independent tester (a model) of the documented limits.

**Symptom.** A query in parts returned half of an upsert to one shard. 39 of 1,000 grouped searches returned a group that was never the nearest with those rows.

**Cause.** Each read took the current view.

**Fix.** The reads of one call share a pin. See [retained views](../search/retained-views.md). It applies once every replica of the collection has the feature `retained_views`.

**Test.** `TestPinnedReadsUseOneViewUntilTheLastOne`, `TestPinnedReadsStayOnTheViewOfTheFirst`, `TestPartsOfAQueryReadOneView`, `TestBothReadsOfAGroupedSearchHaveOnePin`.

**Cost.** A paused node delays the second reads that wait for it by 1 s.
