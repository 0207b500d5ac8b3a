# BUG-3524: a search ignored a field named None or null in its parameters

**Finder.** An independent tester (a model) of the clients and connectors. 0.7.0 has it too.

**Symptom.** With such a `group_by_field`, a search was not grouped. Such an `anns_field` counted as absent.

**Cause.** The SDKs send those texts for an absent parameter, so they were discarded everywhere.

**Fix.** In those two parameters, also of a hybrid search, the text names a field if the schema has one. A JSON `null` in `params` stays absent.

**Test.** `TestFieldNamedLikeAnUnsetValueIsSelected`.

**Cost.** None for other values.
