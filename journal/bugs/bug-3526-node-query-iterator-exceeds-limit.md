# BUG-3526: Node's query iterator exceeds its limit

**Finder.** An independent tester (a model) of the clients and connectors. 0.7.0 has it too.

**Symptom.** With `limit` 30 and `batchSize` 100, it returned 100 rows.

**Cause.** The SDK requests `batchSize` rows for its first page, and does not send the limit.

**State.** Open, inside the SDK, and listed under BUG-221. The server gets a valid query.

**Test.** `node_query_iterator_exceeds_limit` in `test/knownbugs` is the expected failure.
