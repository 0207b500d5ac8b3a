# A resend is looked up before it is refused

A write is checked against the current catalog. After a rename, a release, a drop or an added field, that check refused the resend of an applied write (BUG-2210 to 2212), or made the SDK build a request
that matched nothing and applied again (BUG-2011, 2012). Three separate lookups each covered one combination of key, schema and name.

## The rule

A call that may be a resend gets status 100, 101, 109, 200 or 1100 only if no log has, or will admit, its first attempt. `runWriteCall` is the entry of every write. After such a refusal, it runs the call as a lookup in each candidate:

- the name's collection and its former targets. For a name without a collection, these come from the dropped collections and `name-history`, and count only with the caller's privilege on them or on the name;
- each under its current schema, and under that before each field that can have masked a dynamic key;
- with the request's partition added if it is absent, since a request ID has its name.

| Found | Result |
| --- | --- |
| Keyed, wholly, in the current collection | The original result |
| Keyed, in part, and only refused for another added field | The write is completed. |
| Anything else, also only the key's marker after a recent added field | An unknown outcome |
| Nothing, because a lookup failed | `UNAVAILABLE` |

`UNAVAILABLE` is outside this rule, and covers only its own attempt ([BUG-3600](../bugs/bug-3600-refused-repetition-claims-no-effect.md)).

A lookup in the current collection first revokes tokens, so that an attempt in transit is not logged after the refusal.

**Remains.** A revocation does not stop a delete by filter that is in transit. A failed authentication, a missing privilege and a dropped database precede the lookup.

## When the protection of a resend ends

A connection skips the lookup for a call that equals one which it has answered. That is now recorded at the end of the call, and only for a success or an unknown outcome (BUG-2009).
Recording only the latter would refuse a client that writes A again after its resend of A and a write of B. Node's success is not recorded, since its next call has another hash.

## Balancers that terminate HTTP/2

Such a balancer answers the PING, and so causes the delivery notice of a response that it loses (BUG-111, 2010). Go and Node mark their resends, so their lookups now ignore notices.

| Choice | Rejected | Why |
| --- | --- | --- |
| The lookup ignores the notice. | Node's writes send none. | An application that writes equal rows to an alias and to its former target within a millisecond would be refused. |
| In a former target, Node's notice is ignored only for a marker with the requested name. | Always | The same application |
| A marked call of Go is exempt if this connection has refused each earlier attempt. | No exemption | Under overload, the retry of a periodic delete would match the previous one, and fail. |

**Cost.** After a broken connection, a Go write that equals any write of the last 5 to 10 minutes succeeds only if it is in effect. An independent tester (a model) stopped one proxy behind an Envoy without
health checks, which refused first attempts itself: 10 of 20 upserts that alternate between two values got an unknown outcome, against none on 0.6.0. The proxy receives the same resend if the first attempt was applied,
since each attempt has a new timestamp, so the refusal stays. A key avoids it.

**Remains.** pymilvus, Java, REST, and Node's inserts with automatic keys, of which two in one millisecond are equal. The exemption of Go is wrong if a client abandons a refused call, and the balancer then
sends the first attempt of an equal call on another connection, loses its response, and sends the resend on this one.

## A second added field

An SDK builds a refused request again only once (BUG-2504). Moving dynamic values into their fields instead of every status 109 would give a resend another ID without a lookup, and would never refresh the client's schema.
So the proxy adapts only a request whose keys and vectors its connection has had refused with an earlier schema, after the lookup has found nothing. Lookups adapt in the same way, and so find such an attempt.
The first version did so for every SDK, and lost a value that Java had discarded (BUG-3101).

## Runs

A tester's script lost the responses of random writes of the real SDKs between random changes, for 100 s per row on a busy host.

| Path | Calls | Applied twice, or refused although applied |
| --- | --- | --- |
| pymilvus, Node and Go over TCP, with and without keys | 205 | 0 |
| The same with log owners and coordinators of 0.6.0, except unkeyed pymilvus, whose run ended at a refused catalog call of its setup | 195 | 0 |
| Go behind nginx, without keys | 42 | 4, all `drop_partition` (BUG-103) |
| Node behind nginx, without keys | 44 | 8. The log kept the last 6, which are all inserts with automatic keys. |
| The last two again for 70 s each, Go twice, with the fix of BUG-103 | 70 and 40 | 0, and 2 inserts with automatic keys |

With one proxy of 0.6.0 behind nginx, its faults still showed.
