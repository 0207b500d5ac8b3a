# BUG-860: the sum of two pymilvus results lacks values

**Finder.** An independent tester (a model) of the clients.

**Symptom.** The rows of `client.get(...) + client.get(...)` had `None` for JSON and vectors, and no dynamic key. Their upsert with new vectors erased the other values in 2 of 2 rows.
pymilvus 2.6.17 and 3.0.5 do this, also with a3fa6a5.

**Cause.** `HybridExtraList` decodes those values when a row is accessed. `+` and `pop` bypass that.

**No fix is possible in the server.** The response has every value. That upsert was captured, and so was one that erases the values on purpose. Both have the same 167 bytes.

**Test.** `pymilvus_concatenated_results_lose_values` in `test/knownbugs`, an expected failure.
