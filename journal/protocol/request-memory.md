# A call reserves the sum of its expansions, before it allocates them

**Problem.** [Admission](request-admission.md) reserves a request's decoded size. Three kinds of call derived far more from it, and bursts of each ended a proxy with 3 GiB:
[partial upserts](../bugs/bug-2315-partial-upserts-exhaust-proxy.md), [BM25 batches](../bugs/bug-2317-bm25-batches-exhaust-proxy.md) and [hybrid searches](../bugs/bug-2318-hybrid-filters-exhaust-proxy.md).

## The rules

1. Each derived thing is an *expansion* with its own size. The reservation covers their sum.
2. The expansions of an attempt end with it, and their memory stays reserved. So a repeated attempt or a lookup adds nothing.
3. A write that reads rows keeps the read's result memory until its reservation covers them, or until it has compared them.
4. A reservation grows to at most half of the budget, so that a small budget refuses no valid call for good. Two such reservations exceed the seven eighths that large ones may fill, so only one call at a time is undercounted.
   The limits of a request bound that one. For a hybrid search they applied to each search, so its filters and sparse queries now share 256 MiB.

## Options

| Option | Verdict |
| --- | --- |
| A limit on one more count | Rejected: the next product of two limits passes it. |
| Wait for memory | Rejected: calls that wait with a part of their reservation deadlock. [One call at a time](../bugs/bug-3741-burst-of-growing-calls-has-no-success.md) does wait. |
| Grow by one filter at a time | Rejected by reading. Under a lasting overload, a call of 123 MB needs about 3,800 steps, and any of them can fail. |
| Parse twice, to reserve the exact sum | Rejected: a refusal would cost a whole parse. |
| Let one call exceed the budget | Rejected: the budget would no longer be the bound that the manual states. |
| Reserve an estimate in one step, and return the excess | Chosen. Sparse queries use their size. A hybrid search extrapolates from its earlier searches. |

**Wrong guess.** A prototype that grew by one filter had no success among 200 hybrid searches, which was blamed on calls that refuse each other. With the estimate, 3 are admitted, and still time out:
a query node with one core needs over 20 s for 64,000 comparisons of a dynamic key in 3,000 rows. With 30 rows, 6 succeeded and the others were refused.

## The test of the limits

`request_limits_test.go` admits, decodes and runs each call as the transport does, and counts bytes instead of measuring a process. A call may hold 3 times its reservation when it reaches the backend, and allocate 16 times as much, garbage included.
It takes each limit of a read at its full size and one above, each pair at a 32nd of both, each kind of column of a write, and each list, string and bytes field of every implemented method. The highest multiples were 2.3 and 13.4.

| Found | Allocated, as a multiple of the reservation | Fix |
| --- | --- | --- |
| JSON in a filter template, also in an unused one | 24 to 34, with no limit on its elements | [BUG-3420](../bugs/bug-3420-decoding-outside-the-reservation.md) |
| JSON in `params` | 13, for up to 64 MiB | The same |
| Empty messages in a request below 16 KiB | Over 16 | The same |

**Cost.** Earlier refusals. A request of 1 to 16 KiB is now scanned: 2.3 µs for an insert of two rows with 768 dimensions, whose decoding took 18 µs or more on the same busy host. An inline search is unchanged.

## REST, and a real proxy

The REST package has the same test, with the same multiples: each kind of query with each kind of filter, each kind of column, and each member of every endpoint. It found [BUG-3740](../bugs/bug-3740-rest-decoding-outside-the-reservation.md).
The highest multiples are now 1.4 and 11. A refused call never reaches the backend, so only its allocations count. The lists of objects passed that way at 12.7, and yet were the worst case on a real proxy, so they have a test of their own.

Neither test covers what is behind the backend. So 16 kinds of burst, of 12 to 200 concurrent calls at one or two limits, were sent once each to a new proxy process with the default 512 MiB.

| Burst | Peak MiB, REST | gRPC |
| --- | --- | --- |
| A list of 2^20 keys in a query; as a template; in `get` | 579; 865; 441 | 713 |
| Such a list in a search; in a delete | | 612; 858 |
| 16,384 queries with 2^20 hits | 859 | 686 |
| 1,024 searches with 2^20 hits | | 350 |
| 200,000 templates; 600,000 output fields | 625; 503 | |
| 200,000 rows (gRPC: 2^19); 5,000 dynamic keys per row | 801; 1,021 | 732 |

All are within twice the budget, and the manual asks for four times. Each burst had at least one success, or was invalid.
