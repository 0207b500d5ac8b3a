# BUG-2016: a Go upsert stored null in a field that was added while the alias was absent

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** After `drop_alias`, `add_collection_field` and `create_alias`, an upsert with the price 25 stored null.

**Cause.** An added field was listed only for the current names. When the name returned, the collection was compared with itself.

**Fix.** `AddPredecessors` also counts each added field of a predecessor without a dynamic field. The summaries in `name-history` keep both properties.

**Tests.** `TestNameThatReturnsListsTheFieldsAddedWithoutIt`.
