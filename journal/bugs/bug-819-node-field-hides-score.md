# BUG-819: a field named `score` replaces the score of a Node hit

**Finder.** An independent tester (a model) of the clients.

**Symptom.** All 200 hits had the field's value in `score`. a3fa6a5 does the same.

**Cause.** The SDK 2.6.17 puts the score and the output fields into one object, and requests every field by default. The response has both values.

**No fix is possible in the server.** A program that reads the field from `hit.score` works, and makes the same call as one that expects the similarity.
A refusal, or a response without the field, would break the first. It would also fail a default search whose program reads only the keys, which returned the right ones in a run with the SDK.
The SDK assigns `score` before it copies the output fields, so no order of the response helps.

**Test.** `node_field_hides_score` in `test/knownbugs`, an expected failure.
