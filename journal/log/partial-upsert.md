# Partial upsert

**Problem.** A shop changes prices and stock from separate programs. With a `get` and an `upsert`, two simultaneous changes of one row lost one of them in 50 of 50 trials.

**Decision.** The proxy takes a token of each log, confirms the caller, reads the omitted fields strongly, and appends whole rows on the condition of the token. A write of
the same key in between is a conflict, after which that log's rows are read again. This is the loop that inserts with automatic keys already had, so the logs, the replicas and the formats are unchanged.
It works on every generation, and with owners and query nodes of d58eb88.

| Rejected | Reason |
| --- | --- |
| Patch records in the log | Every put is a tombstone for the earlier row, which compaction would drop. Replicas of d58eb88 could not read them. |
| The loop of a delete by filter | It revokes the tokens of the whole collection, so every concurrent write would conflict. |
| A request ID from the merged rows | A resend after another client's change would get a new ID, and undo that change. The ID hashes the columns that the client has sent. |
| Rows with different fields in one request | The protocol has one column per field, and an absent value is a null. pymilvus refuses such rows, and REST now does too. |

A keyed resend can find that its row has since been deleted. So before it reports a missing row, the proxy asks each log for the request's ID.
An unkeyed resend succeeds if merging would change no stored row. That needs a merge of the dynamic keys that keeps their order and text.

## Measurements

pymilvus and REST in 4 processes, 100,000 rows of 128 dimensions on 4 logs, a store with a first byte at 15 ms (p50) and 120 ms (p99). One run of 8 s each, on a shared machine. No call failed.

| Callers, rows per call | Keys | Rows/s | p50, p99 (ms) |
| --- | --- | --- | --- |
| 4, 1 | Disjoint | 53 | 62, 236 |
| 32, 100 | Disjoint | 12,900 | 250, 427 |
| 96, 100 | Disjoint | 38,700; over REST 41,800 | 241, 429 |
| 96, 100 | Random, so a tenth of all keys is in flight | 7,200 | 1,497, 2,203 |
| 16, 1 | One | 21 | 761, 1,080 |

## Hot keys

Calls that share a key ran one at a time, each with a read and two PUTs. One append for several calls needs all of their request IDs in one chunk: an ID that is logged later
lets a resend apply twice, and one that is logged earlier loses the write. A marker does not help, since it is also logged for a refused attempt.

**Decision.** A proxy queues the calls that change one row. The head reads, and `AppendChain` sends one ordinary append for each call, with the row merged up to its own patch. The owner admits
each on the condition that the key has had no write since the previous one. Every logged prefix is a valid state, and deduplication, delivery notices and chunks are unchanged.
An older owner lacks the method, so its writes run one at a time.

- The chain ends at a request ID that the log has already. The later rows include that resend's patch, which must not apply again.
- A successor without a result must not repeat its append: its row includes patches that may have been refused. It reads again, under the same ID.
- A revocation waits for the head's reservation, but not for its successors, so it ends the chain.
- Each successor's client answers a PING after the token. One that needs over 50 ms, plus twice the head's own PING, waits for a later chain, or becomes a head.

One run of 5 s each, with 2 proxies, the store above, and a machine at a load of about 100 on 32 cores. No call failed.

| Callers of one key | gRPC: rows/s; p50, p99 (ms) | REST |
| --- | --- | --- |
| 16 | 147; 103, 218 | 151; 98, 228 |
| 96 | 616; 147, 325 | 638; 142, 280 |

In the same run, 16 callers with disjoint keys wrote 128 rows/s.

## Calls of several rows

One shared key made calls of 100 rows run one at a time. Now a call queues behind any call of its proxy with which it shares a key. The head also reads the other rows of the waiting calls, after its tokens,
and sends each log one chain. The owner treats the head as a write of all the chain's keys, so a conflict reserves them all, and admits the successors under one lock.

- A successor is patched as a whole before any of its parts is sent, so an invalid call still writes nothing. One that is logged only in some logs queues again.
- After a conflict the chain takes no new key. The reservation does not grow, so new keys could make every attempt fail.
- An owner of 5ea03d12 refuses such a chain as invalid, and its calls run one at a time.
- The first version joined the queue of a call's first shared key. With uniform keys that gave many small queues whose chains conflicted with each other, and was slower than no combining. Joining the longest queue makes them converge.

Rows/s, with the p50 in ms. One run of 6 s each, 100 rows per call, 2 proxies and the store above, at a load of 100 to 160 on 32 cores. No call failed.

| Keys | Callers | Before | First queue | Longest queue |
| --- | --- | --- | --- | --- |
| Disjoint | 96 | 20,700 (413) | 23,400 (370) | |
| Disjoint | 192 | | | 29,900 (560) |
| One in common | 96 | 1,650 (5,623) | 16,800 (523) | |
| Zipf, exponent 1.1 | 96 | 1,020 (7,771) | 15,400 (565) | |
| Zipf, over REST | 192 | | | 21,600 (845) |
| Uniform | 96 | 5,630 (1,573) | 4,380 (1,941) | 10,900 (696) |
| Uniform | 192 | | | 16,300 (974) |

## The second attempt

The chains of two proxies alternate, and each loses its first attempt to the other. **Wrong guess:** that this attempt was the cost. A trace showed that it runs during the other proxy's turn. But the second attempt took no
new key, so it carried only 16 or 31 of 47 waiting calls, and each call waited for two turns of its proxy.

| Change, each on top of the previous | Zipf keys | Uniform keys |
| --- | --- | --- |
| Before | 21.0, 24.7, 24.4 | 13.4, 20.0, 18.8 |
| The second attempt takes any key. Only later ones keep to the reserved keys, so they still end. | 25.3, 30.2, 31.4 | 10.3, 14.2, 13.8 |
| Successors are encoded in parallel, and a patch looks up each key once instead of once per column. | 28.9, 38.8, 38.5 | 11.7, 13.9, 15.5 |
| While most calls share keys, all join one queue, and its call with the most logs becomes the head. | 25.4, 32.6, 28.5 | 20.4, 23.3, 22.0 |

These are thousands of rows/s in three alternating runs on 100,000 rows, by [this method](../measurements/shop-features.md), at a load of 50 to 170.

With uniform keys, the first calls of each round shared no key, and ran alone. Each made a chain of the other proxy fail in one log. The partly logged calls then formed dozens of small queues, which did the same.
One queue for new calls alone gained nothing (10.4 with 96 callers), until the partly logged ones joined it too (14.1). One queue at all times would make calls that rarely share keys take turns.

The last change was slower with Zipf keys in three more pairs at a load of 200 (17.3, 17.4, 22.5 against 20.5, 23.0, 28.1). Its trace shows the same single queue. In a later, irregular order under a rising load, it had 21.0, 20.8, 18.0 and 13.2, against 21.6, 22.5 and 14.5 without it and 15.9, 8.0 and 8.1 before all three. So any loss is within the noise of that host.

## Open

Two proxies take turns, each of which lasts for the slowest of the logs' PUTs and one read. With uniform keys a small first attempt reserves too few keys to keep that order in every log, so they stay below 25,000 rows/s on 100,000 rows.

The Node SDK 2.6.17 sends null for a nullable field that only some rows of the request have, which a run on a cluster confirmed. The request equals one with explicit nulls.
