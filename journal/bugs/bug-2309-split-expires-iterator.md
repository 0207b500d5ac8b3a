# BUG-2309: a split expires a search iterator

**Finder.** An independent tester (a model) of the reads.

**Symptom.** 50 of 300 rows, without a restart.

**Cause.** Both views ended with the parent's replicas.

**Fix.** A child answers from its parent's view. See [retained views](../search/retained-views.md).

**Test.** `TestChildrenOfASplitAnswerFromTheViewOfTheirParent`.

**Cost.** One pass over the keys per child and iterator.
