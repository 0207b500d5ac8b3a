# BUG-303: defaults, parsed filters and unread responses exhausted a proxy's memory

**Finder.** An independent tester (a model) of stress.

**Symptom.** 100 inserts of 312 KiB that omit a field with a long default, or 1,200 counts with long filters, ended a proxy at 4 GiB.
Each response that a client did not read added its size. Twenty stalled REST readers made the proxy refuse large inserts.

**Cause.** A request reserved memory by its encoded size, and not for what the proxy derives from it. Over gRPC the reservation ended
before the response was sent. Over REST all of it lasted until then.

**Fix.**

- A write reserves its nulls and defaults before it fills them in, and the JSON text of its arrays before it is logged.
- The filter parser reserves memory as it counts terms, operators and values, so it stops early in an overload.
- These additions take a reservation to at most half of the budget, so no request that was valid is now refused for good.
- A read's response above 16 KiB counts toward a second budget until it is sent. A full budget refuses only such reads.
- A write's response is never refused, because the resend would apply twice. It keeps its own size of request memory instead.

**Tests.** `TestDefaultValuesNeedRequestMemory`, `TestParsedFiltersNeedRequestMemoryButAreAdmittedAlone`,
`TestReservationCoversTheParsedFilter`, `TestUnreadResponsesRefuseOnlyLargeReads`, `TestUnreadResponseHoldsOnlyItsOwnMemory` and
`TestReservationLastsUntilTheResponseIsSent`.

**Cost.** Clients that leave 448 MiB unread make a proxy refuse other large reads, until they read or their connections end.
Responses that are being read count too: 8 concurrent REST readers of 80 MB each got status 503 for 3 of 24 queries, and 4 readers for none.
12 threads of pymilvus, which retries, got no error. Processor time was not measured.

**Not covered.** Responses of at most 16 KiB count toward nothing: up to 64 MiB per connection.

**Not reproduced.** The gRPC handlers have no `recover`, and got none. `FuzzInsert`, `FuzzSearch` and `FuzzSearchTemplate` found no
panic in 15 s each.
