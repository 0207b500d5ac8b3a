# BUG-701: a keyed delete by filter that matched no row was applied again

**Finders.** Independent testers (models) of recorded histories and of the connectors.

**Symptom.** A delete with an idempotency key matched nothing. After 100 matching rows were inserted, its resend deleted them. In the opposite order, a delayed first attempt deleted 30 of 30 rows
that were inserted after its successful repetition.

**Cause.** The hash of key and filter is the prefix of a request ID, and a delete without rows logged no request.

**Fix.** It logs its ID in one log, with a padding record that no reader selects. An owner of a3fa6a5 does the same for a request without records. A delete without a key needs no ID: it has had no effect, and
its SDK resends it only if the response was lost.

**Tests.** `TestKeyedDeleteThatMatchedNoRowIsNotAppliedAgain` and `TestRequestWithoutRecordsIsLoggedWithAPaddingVersion` fail without the fix.

**Cost.** Such a delete waits for a chunk, and counts as a first write after `finalize`.
