# The conditional append

## The problem

pymilvus upserted and then deleted each key while a proxy was cut off and paused. Both calls succeeded, and 93 of 7,904 deleted
keys came back: the SDK had abandoned an attempt and retried elsewhere, and the proxy logged that attempt when it resumed. A
delete by filter had the same shape. It read keys, and then deleted rows that an acknowledged upsert had replaced in between.

## Options

| Option | Verdict |
| --- | --- |
| Check the call's context before the append | The reset may be unread, and the proxy can pause after the check. |
| A deadline in the request | Most calls have none, and it needs synchronized clocks. |
| Deduplicate by request ID | Most SDKs' resends cannot be [recognized](../protocol/resends.md). |
| A token, a PING, and a key table in the owner | Chosen. A model of one key, three requests and two terms found a violation when any one step was removed or reordered. |

The design that was first modelled asks for a token after each request arrives. At 500 writes per second on four logs, that is
2,000 more calls per second, which hardly batch at a round trip of 0.2 ms. I made two changes, and checked them in the same
model (3,342,283 states; 19,745,601 with a delayed duplicate; nine removals of a rule still fail).

- **A blind write first uses the token of the owner's last response.** An older token only finds more conflicts. It must not
  omit rows, since the write that it finds may have been acknowledged before this one began. The conflict's response has a
  current token, so the path needs no token call at all.
- **A dependent write's token waits until its appends are logged.** The alternative counts every append that is admitted but
  not logged as a conflict. A steady writer always has one, so a delete of a large page would be read again and again.

The model does not cover liveness, and three cases needed more. None was measured without its remedy.

- A large request loses further rows during each resend, so it might never be admitted. The owner now reserves its remaining
  keys until the resend. Only a delay depends on that.
- One plain `Append` is a conflict for every key. During a rolling restart, an older proxy would starve every delete by filter.
  After three conflicts, a write disregards plain appends; the older proxy gives no guarantee anyway.
- A request whose rows are all superseded must still be logged, for its ID. The frozen chunk format requires a section, so a
  chunk with only such requests gets an empty record of collection 0.

My first linearizability test failed, because it treated the value that an omitted dependent write had read as its result. The
omitted write takes effect just before its replacement, where it could have read another value. No client sees that value, but
a delete's count can include such a row. A later partial upsert must not return what it has read.

## Cost

`bench --scenario headline --generation 2 --rows 200000 --query-nodes 3 --data-nodes 1 --stream-nodes 2 --shards 6 --replicas 1
--search-rate 20 --baseline 25s`, at 25,000 rows per second. Each pair ran at the same time, on 32 cores at a load average of
about 70. "After" also has the catalog barrier, the cluster's name in each call, and the check for unknown fields.

| Per written row, before → after | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Proxies, CPU µs | 31.3 → 35.2 | 36.1 → 41.0 | 38.3 → 45.2 |
| Stream nodes, CPU µs | 25.8 → 28.6 | 32.2 → 35.2 | 35.5 → 40.0 |
| Mean duration of a write in the proxy, ms | 108 → 120 | 94 → 95 | 87 → 88 |
| Write p99, ms | 292 → 376 | 223 → 216 | 222 → 238 |
| Conflicts in about 16,000 writes | 4 | 8 | 7 |

In one profile, admission takes 2.4 µs per row, half of it in lookups in the large maps, and sending the PING takes 0.9 µs.
Scanning only the keys since the token would avoid those lookups, but its cost grows with the square of the write rate. The
benchmark rarely writes one key concurrently, so the cost of resends under hot keys is not measured.

## A scan that outlasts the table

A delete by filter at first repeated its scan after a conflict. If the scan is longer than the span of the owner's table, every
attempt conflicts: with a scan of 15 s beside 190,000 written keys per second, it had deleted nothing at its timeout of 45 s. A larger
table only moves that limit. The later attempts now look up the keys of the first one, with the filter as a further condition, and the
same delete takes one scan. A row that has come to match in between stays, as it would without a conflict.
