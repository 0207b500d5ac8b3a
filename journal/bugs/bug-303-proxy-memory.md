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

## Concurrent large results

**Symptom.** 40 concurrent queries for 80 MB each ended a proxy that had 3 GiB.

**Cause.** A read was charged for its answers only after they had arrived, and released when they were merged. But each answer exists in the receive buffer (which
doubled to 128 MiB), the decoder, the merged rows, the message and its encoding, and the limit of 1 GiB of answers did not depend on the process's memory.

| Option | Defect |
| --- | --- |
| Lower the limit of reads | Receive buffers are allocated before any limit applies, one for each query node. |
| Charge the schema's `max_length` in advance | The usual 65,535 makes every page of titles a 100 MB read. |
| Stop reading the connection until there is memory | Small searches share it. |
| Refuse a response at its header | Reads that each hold some of their shards' responses refuse each other, and each retry runs on the nodes again. |
| **Discard a response at its header, free the rest, wait for the whole size, and run again** | Chosen. It is the rule that query nodes have, and needs no new message. |

The memory is held until the response is encoded. Unread responses now also take at most a fifth of the process's memory, and the parts of a split read and the
tiers of an offset search count as such.

**Result.** 40 such queries, through gRPC and through REST, are all answered: in 8.6 and 7.9 s at 3 GiB (peak 1,188 MiB), and in 13.0 and 11.2 s at 1 GiB (peak 651 MiB).
One run each, on a busy host.

**Tests.** `resultmemory_test.go`, which replaces the test of the refusal after arrival, and `TestFilterDiscardsLargeFramesWithoutBufferingThem`.

**Cost.** A large read that finds no memory runs twice on the query nodes. A small one takes an uncontended mutex twice.
