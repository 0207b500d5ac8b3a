# Recognizing a resend

Every SDK sends a write again when its connection breaks. If the log had accepted the first attempt, an insert with automatic
keys duplicated its rows, and an upsert overwrote a newer row of another client. A test that kills a proxy between the PUT and
the response showed both.

A server can drop a resend only if it differs from a new, equal call. What each SDK keeps in a resend decides that:

| Option | Verdict |
| --- | --- |
| The payload alone | Wrong: upsert, delete and the same upsert must all apply. |
| The client identifier and timestamp | Only the Node SDK keeps both. Its equal calls in one millisecond share them, which is harmless with explicit keys and loses rows with automatic ones. Used for Node's explicit keys. The identifier was a counter of each proxy, so it had to become random. |
| `client-request-id` | It is a trace ID, which a program may put on all of its calls. But it is the only header that pymilvus sets for one call. Used behind a collection property. |
| `idempotency-key` | Unambiguous. Used always. |

The payload and the collection are part of the hash, so a key that is reused for other rows loses nothing. Such a call
is [now refused](../bugs/bug-124-late-and-repeated-writes.md#a-key-names-one-call).

A resend must return the automatic keys of the first attempt. Chunks have no room for a response, but they store 16 bytes of
request ID. So 8 bytes are the hash, and 8 are the first key. If the keys spanned logs, one attempt could win on one log and
another on the next, which would duplicate or lose rows. Hence all keys of such an insert hash to one log. The cost is unused
IDs, and that one large insert does not spread over the logs.

Two things were unexpected. No retry of the Node SDK had ever worked: it does not close its side of the stream, and the proxy
waited for that to detect a second message. And its option `client_request_id` never reaches the wire in 2.6.17, because it is
passed among grpc-js's call options, which ignore it.
