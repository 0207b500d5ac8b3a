# BUG-103: a late or repeated catalog call undid a later one

**Finder.** Independent testers (models) of the log, of histories and of the clients.

**Symptom.** A delayed, abandoned or repeated drop removed the collection that was created afterwards, with 100 acknowledged rows. A late `alter_alias` undid a newer one.

**Cause.** Catalog calls had no condition, and the proxy repeated them as if they were idempotent.

**Fix.** The conditions are gRPC metadata, which released leaders ignore (`internal/transport/precondition`).

- The leader issues a token, the proxy confirms its caller with a PING, and the call carries the token. The leader records each name's calls, also those that change
  nothing, and refuses a token that precedes the start of an admitted call, or its own term (`callorder.go`). This covers snapshots, undrop and purge too.
- A refusal delays new calls on the name for at most 2 s, so that a loop of loads cannot starve a slow caller.
- A drop carries the ID that the proxy has resolved. The proxy no longer answers a load or an index call from its own copy.
- After an attempt with an unknown outcome, an alias change, rename, alteration or reuse of a dropped name proceeds only if its effect is present or no other call can have intervened.
  Otherwise its outcome is unknown. Across a failover, any swap of the directory counts as such a call.

**Failed attempts.** None. Refusing a token after every admission, whenever that call began, was rejected because n concurrent calls need n rounds.

**Tests.** `callorder_test.go` in the coordinator and `edittoken_test.go` in the proxy; each test fails with the checks disabled. The three cases and their controls pass.

**Cost.** Each call takes one more round trip to the leader and one to the client; see the [measurements](../measurements/cost-of-fixes.md).

**Stalled REST calls.** REST has no PING. A request that has stalled for 400 ms sends the stall's age with its token, and the leader refuses it if another call on
the name, or its own term, has begun since. The request's first successful call ends that check, because a quick setup makes several.
`TestStalledRESTCatalogCallDoesNotFollowALaterCall` fails without it. A client that still waits gets an error for such a call, and must repeat it.

## Resends

**Wrong guess.** This entry used to claim that an SDK's resend has the bytes and the timing of a new call, so that no fix exists. Go sets a retry header, Node keeps its identifier and timestamp, `seguectl` is ours,
and for the others a PING shows whether the first response has arrived. With a relay that loses one response, the resends of pymilvus, Go and Node each dropped a newer collection, and those of pymilvus undid an alias change and a rename.

**Fix.** The proxy gives each gRPC catalog call a random ID and a hash of its request. The leader stores both in `call-history` before the effect, and marks the stored calls on the same names as overtaken. The proxy removes the call
with a delivery notice. A call whose effect is absent is refused if an overtaken call, or one for another collection, has its hash (`callhistory.go`, `catalogcall.go`).

| Client | Hash | Checked | Removed at delivery |
| --- | --- | --- | --- |
| pymilvus, Java, unknown | Request | Every call, once per connection for each stored call | Yes |
| Go | Request | With the retry header | Yes |
| Node | Request, identifier, millisecond | Every call | Only if its clock is frozen |
| `seguectl`, or another call with `idempotency-key` | Request, key | As for its client | No |

| Option | Why not |
| --- | --- |
| A field of the directory | d58eb88 would keep it, but each notice would raise the directory's revision, so every proxy and log owner would reload it. An alteration also changes its record first. |
| The leader's memory, or etcd | A change of leader breaks no client connection, but a crash of a machine with both roles does. etcd may come back empty. |
| Refusing after any other change, without names | A call that an outage of a log has interrupted would fail for a change of another collection. |
| Answering a recognized resend with success | The stored call precedes its effect, so it does not prove one. |
| Letting a refusal remove the stored call | The refused call may be new, and the real resend may follow it. |
| An idempotency key in place of Node's timestamp | The manual tells Node programs to set the key on the client, where it stays for later catalog calls. |

A leader of d58eb88 marks nothing. So a leader whose epoch does not directly follow the history's takes every stored call for overtaken. An alteration that changes nothing is not stored, which keeps a repeated load free of PUTs:
its resend is then the call's only effect, exactly as if the first attempt had been lost on its way.

**Tests.** `callhistory_test.go` and `catalog_resends_test.go`; the tests of refusals fail without `checkResend`. With the relay, the resends of the four SDKs and of `seguectl` kept the later change.

**Cost.** One PUT before each change, and one after its response; the latency was not measured. A refusal takes up to 2 s, in which an equal call's notice may arrive. After a lost response, an equal new call of pymilvus or Java can be
refused once per connection for 10 minutes: a second client's `release_collection` was in that run.

## A timeout blocked every rerun

**Symptom.** An independent tester (a model) let one drop of pymilvus time out, and closed its client. Each later run of a job that drops and creates the collection was refused, 5 of 5, since each has a new connection.

**Cause.** The PING followed the client's reset, and the client had closed the connection by then. [BUG-705](bug-705-timeout-blocks-equal-writes.md) had the same limit for writes.

| Option | Result |
| --- | --- |
| Take a reset for a delivery | Unsafe. pymilvus retries `CANCELLED`, and its asynchronous client closes the old channel, with its calls, after another call's `UNAVAILABLE` (read in 3.0.5). |
| Take the deadline for a delivery | Unsafe. The connection may have broken unnoticed, and each resend of pymilvus and Java has a new deadline. |
| Take a reset near the deadline for a delivery | It chooses by elapsed time, and needs a tolerance for the rounding of `grpc-timeout`. |
| End the call shortly before the client's timeout | Chosen. The client gets `DEADLINE_EXCEEDED` and the PING in one write, and acknowledges it before its application continues. It needs no new inference. |

Writes get the same margin. An `UNAVAILABLE` within it becomes `DEADLINE_EXCEEDED`, or pymilvus would resend the call with a whole new timeout.

**Tests.** `TestCallWithADeliveryEndsBeforeTheTimeoutOfItsClient` and `TestFailureInTheDeliveryMarginIsNotRetriable`.

**Cost.** A call that needs the last 100 ms plus 2% of its timeout now fails. A client that is killed, or cancels by hand, still leaves its record: its reset and its `Connect` are those of a resend.

## Remains

A whole REST request that is delayed on a reused connection has the bytes and the timing of a new call, as in [BUG-112](bug-112-late-rest-writes.md).
`TestKnownBugWholeRESTDropDelayedOnAReusedConnectionRemovesTheNextCollection` shows it. A stall under 400 ms is not checked either.

A balancer that terminates HTTP/2 acknowledges the PING itself. An unkeyed resend of pymilvus or Java then equals a second call. [Those of Go are now refused](../control/unchanged-calls.md#marked-resends), which `TestMarkedResendIsRefusedAlthoughItsFirstResponseWasAcknowledged` shows.
