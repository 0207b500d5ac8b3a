# BUG-2016: a Go upsert stored null in a field that was added while the alias was absent

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** After `drop_alias`, `add_collection_field` and `create_alias`, an upsert with the price 25 stored null.

**Cause.** An added field was listed only for the current names. When the name returned, the collection was compared with itself.

**Fix.** `AddPredecessors` also counts each added field of a predecessor without a dynamic field. The summaries in `name-history` keep both properties.

**Tests.** `TestNameThatReturnsListsTheFieldsAddedWithoutIt`.

**Regression (BUG-3022).** An independent tester (a model) of the fixes found that this also counted a field that was added before the collection took the name. After an alias moved to an equal schema, a running Go client that omitted the field got status 109 until it reconnected.
A collection now lists such fields when it takes a name, and its successors do not count them. A name that an earlier release has given has no such list, so the refusal remains for its next move. `TestFieldAddedBeforeACollectionTookANameIsNotListedForItsSuccessors` shows it.
