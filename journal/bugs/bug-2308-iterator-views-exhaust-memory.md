# BUG-2308: closed search iterators fill the heap of the query nodes

**Finder.** An independent tester (a model) of the limits.

**Symptom.** A collection of 60 MB under upserts served nothing for 9 minutes.

**Cause.** The limit was per replica, ignored the memory limit and the indexes, and did not yield to loads.

**Fix.** One cache per node. See [retained views](../search/retained-views.md).

**Test.** `TestRetainedViewsOfAllReplicasShareOneLimit`, `TestShortageEvictsTheLeastRecentlyUsedViews`.

**Cost.** Under memory pressure, an iterator expires sooner.
