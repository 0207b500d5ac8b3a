# BUG-221: Node's iterators repeat or omit rows, and hide errors

**Finder:** an independent tester (a model) of the clients.

**Symptom.** Under other writes, `queryIterator` repeated or omitted 50 of 1,000 unchanged rows. `searchIterator` ended normally after 100 of 1,000 rows when its alias moved.

**Cause.** Both count the rows first, and stop at that count. The query iterator starts again after an empty or failed page. The search iterator catches every error, and reports the end.

**Fix.** A search iterator from Node stays on the collection of its first page, which each page names by ID.

**Test:** `TestNodeSearchIteratorStaysOnItsCollection`. The cost was not measured.

**Remaining.** No response can make the search iterator raise an error, or either iterator pass its count. The query iterator sends plain queries. These were captured for the keys 1 to 3, with 3 deleted
after the first page:

| Filter | Output or limit |
| --- | --- |
| None | `count(*)` |
| `id > -9223372036854775807` | 2 |
| `id > 2` | 1 |
| `id > -9223372036854775807` | 1 |

The last one repeats a row, and is also the first page of a correct iteration with a batch size of 1. So the server cannot fix this.

Another tester found that the query iterator sends its `offset` with every page, and returned the keys 1, 2, 4, 5, 1, 2 of six unchanged rows. Its second page had the same 46 bytes as a plain query
with that filter and offset. `node_query_iterator_repeats_offset` in `test/knownbugs` is the expected failure.
