# BUG-2329: a write that the store rejected for its size stalled its log

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** Behind a gateway that rejects PUTs above 1 MiB, one insert of 2 MiB delayed the writes of other collections by up to 9.5 s, for 40 s. Its outcome was unknown, and its error named no size.

**Cause.** A rejected PUT ended the term, and the proxy sent the same write to each next one. A plain status 413, as nginx sends it, was even retried without end.

**Fix.** The owner keeps its term, and writes a padding chunk at that sequence. It then logs the chunk's requests in their order, in chunks of half the size for the next minute, and refuses a single one with its size.
The later writes of a refused one's chain conflict, since their rows include its changes.

| Option | Verdict |
| --- | --- |
| Refuse at the rejection | Rejected: an earlier attempt or the hedge may still be applied. Only another object at the key excludes that. |
| Return the requests to the queue | Rejected: a small write that was admitted during the PUT could then overtake one of its key. |
| Let the start-up test PUT a large object | Rejected: it would stop clusters whose objects all fit. |

**Tests.** `oversized_chunk_test.go`, `TestSizeLimitsOfStoresAndGatewaysAreRecognized`.

**Cost.** Two rejected PUTs and one small chunk for each rejection. A proxy before 0.8.0 reports "invalid records" without the size. A write with parts in other logs has an unknown outcome.

**Remains.** Flushes and merges need a store that accepts their files.
