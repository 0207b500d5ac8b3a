# BUG-2317: a burst of batched BM25 searches ended the proxy

**Finder.** An independent tester (a model) of 0.6.0, at its limits.

**Symptom.** 1,500 searches with 2,000 texts of 10 words each ended a proxy with 3 GiB, or took 2,818 MiB.

**Cause.** The analyzed terms, their weighted copies and the read of their statistics counted toward no limit.

**Fix.** A sparse search [reserves](../protocol/request-memory.md) 256 bytes per query and 160 per possible term before the analysis, and then returns the excess. The peak was 427 MiB, with 168 successes against 151 before.

**Tests.** `TestSparseQueriesAreReservedBeforeTheyAreAnalyzed`, `TestSparseVectorsStayWithinTheirReservation`.

**Cost.** Such a burst is refused with `UNAVAILABLE` instead of timing out.
