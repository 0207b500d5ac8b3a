# BUG-105: automatic keys replaced supplied rows

**Finder.** An independent tester (a model) of the documented limits.

**Symptom.** After an upsert or import of the 100 keys above the highest one, the next insert replaced all 100 rows.

**Cause.** Automatic keys came from a counter, and were written like any insert, which replaces.

**Fix.** Such an insert takes a token, looks its keys up with a strong read, and appends on the condition of the token. If a key has a row, it skips ever more IDs and starts
again. After a conflict it checks the keys of the unwritten logs again; if one is in use and another log has its part, the outcome is unknown. This also protects the rows after
the loss of the counter.

**Rejected.** Random keys can still hit a long supplied range. A mark on collections with supplied keys would miss those that released nodes have stored.

**Tests.** `TestAutomaticKeysSkipSuppliedOnes` and `TestCheckedInsertKeepsARowThatIsWrittenAfterItsCheck` fail without the check.

**Cost.** These inserts need a serving replica of their shards. They wait for the PUT in flight and for a strong read, and are no longer batched.
With 16 callers, one row each and a store latency of 30 ms, they fell from 224 to 114 per second (one run).

**Remaining.** Proxies of earlier releases do not check. Beside nodes of the first release, the check misses a concurrent write of the key.
