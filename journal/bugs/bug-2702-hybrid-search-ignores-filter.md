# BUG-2702: pymilvus's hybrid search ignores its filter

**Finder.** An independent tester (a model) of public reports.

**Symptom.** All 6 rows were returned instead of a tenant's 3.

**Cause.** The SDK accepts `filter`, and does not send it.

**State.** Open, and listed on the clients' page. The server gets a valid request, so no refusal can tell it apart.

**Test.** `pymilvus_hybrid_search_ignores_filter.py`, an expected failure.
