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

## The resulting rules

A proxy retries across takeovers, a client resends, and the owner deduplicates both by request ID. A log remembers each ID for at least 5 minutes:

| Where | Until |
| --- | --- |
| In the owner's memory, at about 100 bytes each | It is 5 minutes old, and not among the last 65,536 |
| In its chunk | The chunk is trimmed |
| In a request archive, which the leader writes twice before it trims | The first trim after another 5 minutes |

In a handover, the new owner copies the IDs from its predecessor's memory while it writes its fence. After a crash or a release, or if the predecessor runs d58eb88, lacks IDs or is silent for 1 s,
it loads the archives and the IDs of the untrimmed chunks: at most 65,536 chunks, or 8 million IDs. An owner writes a checkpoint of each 256 chunks, which saves
its successor their reads. Until it has finished, writes that may be resends
wait, and are refused after 15 s without progress; others proceed. It lacks the IDs that fe14de3 or a3fa6a5 has trimmed.

Before the leader trims a lost or corrupt chunk, it archives that chunk's IDs from the owner's memory. That trim waits up to 5 minutes for an owner that has them.

A new owner cannot recognize the requests of a lost or corrupt chunk without a checkpoint, or of a corrupt archive without an intact copy. It then refuses every write that may be a resend,
which is every write with a key and every other gRPC write except a first attempt of the Go SDK, unless it finds that write's ID. The error is `UNAVAILABLE`. The refusal ends when you put the object back, or 5 minutes after the takeover.
`seguectl repair --yes` ends it at once, but a resend of one of those requests can then apply twice.

The ID of a recognizable resend is a hash of the call's key, the collection and the rows. Three kinds of call may be resends but cannot be dropped as such. They first ask
the logs for an equal write. If there is one, they change no row: they succeed if a strong read shows that they would change nothing, and
otherwise report an unknown outcome.

| Call | An equal write |
| --- | --- |
| A gRPC write without a key, except one of the Go SDK without its retry header | Has the same rows or filter, and is under 5 to 10 minutes old. It stops counting with its delivery notice, for which the call waits until 1 s after that write's connection has ended, or 4 s after its response. |
| A write of Node with supplied keys | Has the same rows, client identifier and timestamp, with or without a notice. The call first completes it, if only some logs have it. |
| A delete by filter with an idempotency key | Has the same key and filter. It is logged also if no row matched. |

A connection that has had such an error skips the lookup for later equal calls, unless they have the Go SDK's retry header. A connection's first
write to a collection revokes the collection's tokens before its lookup, so that no attempt of a broken connection is logged afterwards. Concurrent writes wait for that revocation. Lookups need one
call to each owner. On a busy log, they are sent together shortly before each batch, and the notices join the batches.

When the SDK has acknowledged a PING after the response or after its own timeout, the proxy sends the log a **delivery notice**: the write's ID with its halves swapped. The owner adds it to
its next chunk, or writes one for it after 2 s, or before it passes the log on. After a crash before that chunk, the proxy repeats it to the next owner. nginx answers that PING itself, and gets it before the trailers.

A gRPC write, or one with an idempotency key, first looks for its earlier attempt in each former target of its name or alias. The
collection's record lists the last 8, and the last 8 dropped ones, which count for 5 minutes. If any of its rows were logged there, it writes nothing, and reports an unknown outcome that names that target. Otherwise it goes to the current target.

A request ID depends on the rows and the schema. So a write also has a **marker**: a second ID, which is a hash of its key and requested name, and then the first half of
its own ID. Each written log stores it as it does a notice, no later than the write. A marker counts only if that log has its write too, so a refused attempt leaves its key unused.

| Write | Its marker hashes | The lookup |
| --- | --- | --- |
| With a key | The key | Asks every log of the collection and of the former targets. Another write with that key refuses the call. |
| Without one, if the SDK states its schema's version | The primary keys and the vectors | Asks the former targets that have another schema, for an undelivered write |

A proxy's own retry carries the end that the proxy last saw, and waits only for the last 256 chunks if they reach back to it. If the owner's table
lacks the ID and starts after that end, the outcome is unknown.

## A resend completes a write that only some logs have

A zone's loss killed a proxy and a log owner together, and 12 unkeyed writes failed with an unknown outcome. Their first attempts had reached only the other logs, so their rows were not all in place.

The rows of a log without an equal write have never been applied, whether the call is a resend or new. The call now needs only the rows of the other logs in place, and then writes all of them. That write has the content hash,
or a third attempt would apply the completed rows again. If a log does not answer the lookup, every row must still be in place.
