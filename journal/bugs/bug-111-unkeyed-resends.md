# BUG-111: an SDK's resend without a key applied twice

**Finder.** An independent tester (a model) of the documented limits.

**Symptom.** A connection broke between a PUT and its response. The resend of pymilvus duplicated 100 rows, replaced another client's upsert, or undid its delete.

**Cause.** No header of pymilvus stays the same in a resend, so each attempt got a random request ID.

**Fix.** The proxy refuses to guess. pymilvus 3 calls `Connect` before a resend and keeps its cached schema, whereas a new process describes the collection before it writes
rows. Its writes now log a hash of their rows and the period of 5 minutes, as the prefix of their ID. For 10 s after a reconnect, a write revokes the collection's tokens, which
stops a first attempt in transit, and asks each log for that prefix. If one has it, no row changes. The call succeeds if a strong read shows its rows in place, and otherwise
reports an unknown outcome, which is true of a resend and of a new call.

**Rejected.** At first no write logged its hash within those 10 s, so a second interruption applied twice. Suspecting every new client would fail a script that is run twice. Confining automatic keys to one log would unbalance the shards.

**Tests.** `TestResendOfPymilvusChangesNoRow` fails without the hashes. `TestEqualCallsOfPymilvusAllApply` guards the ordinary case.
`test_resend_of_pymilvus_without_a_request_id_writes_nothing` uses the SDK.

**Cost.** A SHA-256 of each write of pymilvus. After a reconnect, which follows every `UNAVAILABLE`, each write makes four more calls to each log for 10 s. [BUG-638](bug-638-false-resends.md) has the new calls that can still get the error.

## Go, and deletes by filter

The first fix left Go out, because its resend seemed to have the bytes of a new call. That was wrong: the retry interceptor of the Go SDK 2.6.2 sets `x-retry-attempty` on each resend.

**Fix.** That SDK's unkeyed writes log a hash and a delivery notice too, and a marked call looks for an equal write. Deletes by filter of Go and pymilvus do the same.
The lookup waits up to 1 s for a notice, since an equal call's response may be in transit.

**Tests.** `TestUnkeyedResendOfGoOrPymilvusChangesNoRow` and `TestLookupWaitsForTheNoticeOfAConcurrentEqualWrite` fail without the fix. `test_unkeyed_resend_with_automatic_keys_writes_nothing` uses the SDK.

**Cost.** A SHA-256, a PING, and one call to each log, for each such write; not measured. A real resend takes 1 s longer.

**Withdrawn.** For Java and Node, a version suspected each write within 4 s of the first on a connection without a `Connect`. It stopped their resends in a package test. But busy connections are renewed every 10 s,
so without any fault it would refuse a write beside an equal one that takes over 1 s. That follows from the code, and was not reproduced.

## Equal writes, and first writes

An independent tester (a model) of the fix for Go found two more cases. `test_resend_of_a_delete_keeps_a_row_that_follows_an_equal_delete` shows the first with the SDK.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| Another client completes an equal write before the resend. | The lookup got only the latest ID with the hash, which had a notice. | The owner indexes the IDs without a notice. One of a3fa6a5 still returns the latest. | `TestDeliveredEqualWriteHidesNoUndeliveredOne` |
| A pymilvus client deletes within its first 10 s, before any rows. | Such a write logged no hash, so that a repeated script was not refused. | Open. Logging one caused [BUG-707](bug-707-rerun-of-a-delete-refused.md), and was undone. | `TestKnownBugResendOfTheFirstDeleteOfPymilvusAppliesTwice` |

An independent tester (a model) of applications found the second cause also after a second client's `Connect` on a shared connection.

`TestRequestsThatShareAPrefixAreFoundAndDeduplicatedSeparately` asserted the first defect, and now needs both notices.

## Java, Node and pymilvus's `Collection`

**Fix.** They resend on a new connection without a `Connect`, as does any client whose connection was renewed. Its writes look for an equal one until 5 s after the first has ended.
The lookup waits for as long as the equal write's response is [pending](bug-638-false-resends.md), which removes the reason for the withdrawal. Only the first lookups of a connection revoke a collection's tokens.
7 s after such a lookup has failed a call, the proxy sends the missing notices, since a program that repeats one write would otherwise fail at each renewal for 10 minutes.

**Tests.** `TestUnmarkedResendOnANewConnectionChangesNoRow`, `test_resend_of_the_collection_api_writes_nothing`, and `test_unkeyed_resend_with_automatic_keys_writes_nothing` for Node.
The Java SDK 2.6.13 was run by a script: one row after a lost response. Without a fault, 8 threads of each SDK sent 18,757 equal inserts in 25 s, and none was refused.
Across four kills of a proxy, 16 Java threads got 3,769 successes and 20 errors, and stored 3,789 distinct rows.

**Cost.** Each write of Java and Node needs a SHA-256, a PING and a notice. In those 5 s, an unkeyed one makes three more calls to each log. 16 Java threads inserted 486 rows/s before and 534 after, in one run each on a shared machine;
a saturated cluster was not measured. [BUG-638](bug-638-false-resends.md) now also affects renewed connections.

**Remains.** A resend on a connection that has had a `Connect` and is no reconnect of pymilvus: behind a balancer that terminates HTTP/2
(`TestKnownBugResendOfJavaOnTheConnectionOfABalancerAppliesTwice`), or after another thread's `DescribeCollection`. Also one that comes over 7 s after another call has failed for the same equal write.

**Proof for such a balancer.** It acknowledges the PING itself, and keeps its connection. The proxy receives the same frames if the client loses the response and resends, as if it gets the response and makes an equal call, which must apply.

A `DescribeCollection` is the subject of [the last section](#the-first-rows-of-a-pymilvus-connection).

## Overlapping connections

An independent tester (a model) of that fix found the first case, and a developer (a model) the second. After a GOAWAY, the old connection keeps its calls, and can break after its successor's first write.

| Case | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| It breaks 7 s after the GOAWAY: 1 to 5 of 320 rows were duplicated. | The successor's 5 s had ended. | Every write of a connection without a `Connect` makes the lookup. The predecessor may be on another proxy, so no time limit is safe. | `TestUnmarkedResendLongAfterTheRenewalOfAConnectionChangesNoRow` |
| It breaks during the first attempt's PUT. | Only a lookup with a revocation waited for admitted writes. | The owner finds pending writes by prefix. One of a3fa6a5 does not. | `TestLookupWithACachedTokenFindsAnEqualWriteThatWaitsForItsPUT` |

Scripts with pymilvus showed both cases, and neither with the fix. Each lookup in a former target revoked its tokens; now only a connection's first does (`TestRenewedConnectionRevokesTheTokensOfAFormerTargetOnce`).

**Cost.** Three calls to each log for each unkeyed write on a renewed connection, which [BUG-638](bug-638-false-resends.md) can now affect for its whole life. With a bucket latency of 20 to 40 ms, 8 threads of pymilvus made
1,888 inserts in 30 s before and 1,867 after. 9 threads of equal upserts and deletes of the same rows made 812 and 690 calls in 20 s. No call was refused. Each is one run on a shared machine.

**Remains.** By the code, a first attempt that takes its token after the successor's revocation, and is delayed between its proxy and the owner, can follow the resend's lookup. A revocation for each write would make all concurrent writes conflict.

## Shared connections, and slow resends

Independent testers (models) of that fix showed the first case with the SDK, and suspected the second.

| Case | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| Node's process creates another client before the resend. | They share a connection, so it had a `Connect`. | A Node call is exempt only if this connection has issued its identifier. | `TestResendOfNodeAfterTheConnectOfAnotherClientChangesNoRow` |
| A resend of pymilvus waits 10 s for automatic keys. | The window was checked after that wait. | The arrival time counts. | `TestResendOfPymilvusThatWaitsForAutomaticKeysChangesNoRow` |

The client of `TestEqualCallsOnTheFirstConnectionOfAnSDKAllApply` now sends the identifier that it has received, as the SDKs do.

A connection remembers each hash that it has answered, and Node's may never be renewed, so that set has a limit (`TestHistoryOfALongLivedConnectionIsBounded`).

## The first rows of a pymilvus connection

**Fix.** Another thread's description of any collection made a resend look like a new client's call. For rows, only that of their own name now does.
`TestResendOfPymilvusAfterTheDescriptionOfAnotherCollectionChangesNoRow` fails without it. [BUG-638](bug-638-false-resends.md) now covers such a call too.

**Failed attempt.** A version omitted the hash only for deletes, which stopped the resend of the first insert after a reconnect. But a forked worker inherits the cached schema, so it describes nothing either.
An independent tester (a model) showed that after one had got SIGTERM during its write, 12 of 12 reruns were refused. It also needed a less strict `TestEqualCallsOfPymilvusAllApply`. Both are undone.
`TestKnownBugResendOfTheFirstInsertAfterAReconnectOfPymilvusAppliesTwice` and `test_resend_of_the_first_insert_on_a_connection_writes_nothing` are expected failures.

**Proof for the first delete,** which also holds for the first rows of a forked worker. In execution 1, a client connects and deletes, the connection closes before the ACK, and the SDK connects and resends. In execution 2, the process exits before the ACK, and the program runs again.
In pymilvus 3.0.5, `Connect` has the host, the user and the time, but no process ID or earlier identifier, and each attempt has a new timestamp. So the proxy receives the same calls. A row that was written in between must stay in 1, and be deleted in 2.
An unknown outcome is true of both, but fails the valid run: that was BUG-707.

**Proof for a description of the same collection.** `Connect`, another thread's `DescribeCollection` and the resend are also the calls of a program that runs again after such an exit, whose rows must apply.

## One rule for every unkeyed gRPC write

**Problem.** Each exemption above was a way to apply a resend twice. With pymilvus, the first insert after a reconnect made 200 rows of 100. The exemptions prevented only refusals.

**Decision.** If two executions look equal, the proxy refuses. Every unkeyed gRPC write logs its hash and looks for an undelivered equal write, whatever its client. The user agents, the 10 s after a
`Connect`, the descriptions and the 7 s timer are deleted. A connection now skips the lookup only after a refusal; before, a success exempted its hash too, and with it a resend from an overlapping connection.

**The price is [BUG-707](bug-707-rerun-of-a-delete-refused.md), and it is accepted.** After a client has died during a write, an equal write is refused once per connection for up to 10 minutes.
The proofs above show that no server can both apply that call and drop the resend. A refusal is visible and can be repeated; a duplicate is silent. Do not bring an exemption back to remove the refusal.
[BUG-638](bug-638-false-resends.md) is the same refusal, so it is now a documented limit.

**Cost.** The prototype had not been measured with a client that was exempt before. `segue-dev bench` was one. These are server cores at 25,000 rows/s in 500 calls/s, on 6 shards and 4 proxies, with
10 searches/s. Each is one run of 15 s on a shared machine, so the latencies are only a hint.

| Design | Proxies | Log owners | All servers | Write p99, ms |
| --- | --- | --- | --- | --- |
| No check | 0.42 | 0.29 | 0.98 | 252 |
| Three lookups and a notice, each a call to each log | 1.31 | 1.09 | 2.64 | 347 |
| One `AppendBatch` call per owner for the lookups; notices join the appends' batches | 0.84 | 0.68 | 1.78 | 289 |
| Also: on a busy log, the lookups of all writes wait until 8 ms before the batch (chosen) | 0.61 | 0.42 | 1.29 | 313 |

The profile of the third row had no hot spot, only the cost of calls. Owners of d58eb88 answer batched lookups, and reject batched notices, which are then sent alone.

Every such write now also waits until a new owner has loaded the request IDs. With an upgrade after 100 s of that load, the longest write stall was 1.2 s, against 1.3 s without the check.
Each is one run, and the second had a much busier machine. A full window of 5 minutes was not measured.

**Rejected, without an implementation.** A check inside the append needs no call. But two equal writes can then each win one log, and each would wait for the other's response.
Refusing one call for each undelivered write, instead of one per connection, would refuse 16 repetitions after a crash under 16 equal callers.

**Tests.** `TestCallThatEqualsAnUndeliveredWriteIsRefusedOnceOnEachConnection` covers five user agents and each way to start a connection, and replaces two expected failures.
`TestEqualCallsOfPymilvusAllApply` and `TestEqualCallsOnTheFirstConnectionOfAnSDKAllApply` demanded the exemptions, since their mock delivered no response. `TestEqualCallsWithDeliveredResponsesAllApply` replaces them.

**Go's first attempts are exempt after all.** An independent tester (a model) ran a Go program that writes once and returns from `main` without `Close`. 39 of 40 runs were refused, without any fault: grpc-go writes the PING's ACK
on another goroutine, and the exit wins. The rule is for executions that look equal, and Go's do not, since the SDK always installs its retry interceptor, which marks each resend (read in 2.6.2). So an unmarked call of that SDK logs its hash,
and makes no lookup (`TestGoCallThatEqualsAnUndeliveredWriteIsRefusedOnlyWithARetryHeader`). A balancer that itself repeats a call needs a key, as before.

**Two tests had been eased, and are restored.** The damage matrix had got idempotency keys; it now writes distinct rows without keys, and skips the chunks that have only notices. `test_equal_deletes_of_short_lived_clients_all_apply` had lost its relay.
With that relay unchanged, 29 of 60 runs failed on a saturated machine: it wrote each frame separately, so a client could close between its response and the PING. It now forwards what it has read in one write, as a TCP balancer does, and 60 of 60 passed.
An independent review (a model) found that this still eases the test: TCP keeps no write boundaries, so the old relay was valid, and the guarantees promised that such writes apply.
The refusal is therefore BUG-980, a regression from the deleted exemptions, with an expected failure whose relay delays the PING.

**BUG-980 has no server fix.** The hope was that a client which closes on purpose sends a GOAWAY, and a broken path does not. A capture of pymilvus 2.6.17 and 3.0.5 shows only a FIN after the
ACK of the write's first PING. The next client sends `Connect` and the equal delete. A path that is cut before the response gives the same frames, followed by the same `Connect` and the SDK's resend.
So this is the refusal that BUG-707 accepts. A PING before the trailers would remove it, and would let a cut between the two duplicate rows.
The relay forwards frame by frame again. Its test demanded what no server can give, and became two: clients that close at once on a path without it, and clients behind it that make one more call.

**Remains.** REST, and balancers that terminate HTTP/2. A second resend of equal content on a connection that has had its refusal, which equals the application's repetition.

## The marked resends of Go and Node

Behind a balancer that terminates HTTP/2, their lookups now [ignore delivery notices](../protocol/refused-resends.md#balancers-that-terminate-http2). `TestResendAfterACatalogChangeIsNeitherAppliedAgainNorRefused` fails without that.
A resend on an overlapping connection is [BUG-2803](bug-2803-overtaken-first-attempt.md).

**Remains.** REST, and behind such a balancer pymilvus, Java and Node's inserts with automatic keys.
