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

## The resulting rules

The condition keeps an abandoned attempt from undoing a later write. An insert, an upsert and a delete by key are *blind*. A delete by
filter is *dependent*, because its rows result from a read. So are a partial upsert, and an insert with automatic keys, which checks that no row has them. For each log, the proxy:

1. takes a **token**: the owner's term and its count of admitted appends. A blind write reuses the token of the owner's last response;
2. sends an HTTP/2 PING to the client. If the call is not cancelled before the ACK, whatever the client writes after abandoning it follows the token;
3. reads strongly, if the write is dependent;
4. appends with the token and a hash of each key.

The owner records each key's recent writes. An append **conflicts** if, since its token, one of its keys has been written, the term has changed, or the table has
evicted a write. The proxy then starts again at step 1, with all rows. No row is left out in favour of
another write: that write may be an abandoned one.

So that hot keys starve no write, the owner queues **reservations** for each key. They are ordered by time: of a blind write's arrival, or of a dependent write's start at its proxy. So writes that span
logs do not wait for each other in a cycle.

| Append | If another request precedes it | After a conflict |
| --- | --- | --- |
| The first attempt of a blind write | Conflicts at once | Reserves nothing |
| Its second attempt | Conflicts at once | Reserves all its keys |
| Any other | Waits for up to 2 s | Reserves all its keys |

A reservation lasts until the write is admitted, until its proxy gives up, or for 2 s plus 50 µs per key after its last attempt.
So a paused proxy can stall a contended key for about 4 s. If a write's PING and key check took over 1 s, twice that time replaces the 2 s, up to 10 s. A blind write does not conflict with one that had its reservation before the token, since that cannot be
its client's next write. Blind writes of a hot key therefore take about three round trips to the client each, in parallel. Dependent writes of the same rows run one at a time.

A proxy queues the partial upserts of one row. The first takes the token and reads. It then confirms the callers of up to 64 others, applies their patches in order, and sends a **chain** of
ordinary appends, each with its own request ID and the row up to its own patch. The owner admits a prefix of the chain, with no other write of the key in between. The rest wait for the next chain.

A delete by filter also **revokes** the collection's earlier tokens, so an abandoned insert cannot add a matching row afterwards. Writes in progress then
conflict once or twice. The delete waits for those that have a reservation, whose tokens stay valid.

REST has no PING. The proxy looks for the client's FIN instead. If a request has stalled for 400 ms, between a new connection and its headers or within its body,
it gets the token of the moment at which the stall began, and a conflict is refused with 503. A revocation counts for it only if one of its rows matches the delete's filter,
which the owner returns for the proxy to evaluate. A filter above 4 KiB, or before the collection's last 4,096, counts as a match.
If such a write spans logs, a dry run in each first finds its conflicts and reserves its keys. A connection may also have been idle in its client's pool, so a stall before its
first headers turns that 503 into a 307 redirect to the same URL, which only a waiting client follows.
