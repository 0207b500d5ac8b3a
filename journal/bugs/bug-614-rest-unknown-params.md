# BUG-614: REST `collections/create` accepted unknown `params`

**Finder.** An independent tester (a model) of the clients.

**Symptom and cause.** A misspelled member of `params` became a label, so its setting did not apply.

**Fix.** It is refused, and so are a negative shard count, a repeated member, and an `aliases/drop` whose `collectionName` is not the alias's. A quick setup applies
`enableDynamicField` from `schema`, and `"False"` from `params`.

**Tests.** `TestCreationAppliesOrRefusesEachMember` and `TestAliasOfAnotherCollectionIsNotDropped`; both fail without the fix. The case and its control pass.

**Cost.** A label must be in `properties`. No attempt failed.

**Searches.** `searchParams.topk` overrode `limit`, and `anns_field` overrode `annsField`, because the server uses the last pair. A value that differs is now refused
(`TestSearchParameterDoesNotOverrideAMemberOfTheRequest`). A nested `params` was already applied.
