# BUG-3008: Node discards one of two selections

**Finder.** An independent tester (a model) of the clients.

**Symptom.** A delete with `ids` and `filter` removed every row that the filter matched. A hybrid search ignored its `filter` beside a search's `expr`.

**Cause.** The SDK sends only one of them.

**State.** Open, and listed on the clients' page. The server gets a valid request, so no refusal can tell it apart.

**Test.** `node_ignores_second_selection.py`, an expected failure.
