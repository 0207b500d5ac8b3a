# BUG-2321: a batch of grouped searches never succeeds under deletes

**Finder.** An independent tester (a model) of the limits.

**Symptom.** pymilvus retried for 45 s.

**Cause.** Both reads were repeated whenever one group of the batch had lost its rows between them. A search in parts did the same for one changed hit.

**Fix.** The reads share one view, so nothing disappears. See [retained views](../search/retained-views.md).

**Test.** `TestBothReadsOfAGroupedSearchHaveOnePin`, `TestPartsOfASearchReadOneViewWhileItsHitsAreDeleted`.

**Cost.** That of the pin.
