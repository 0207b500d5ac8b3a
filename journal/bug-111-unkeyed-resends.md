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

**Remaining.** Go, Java, pymilvus versions that do not reconnect, and Node's inserts with automatic keys: their resend has the bytes of a new, equal call after the routine
renewal of a connection, so no server can tell them apart, and a refusal would fail correct programs every minute. For pymilvus 3: a delete by filter, an interrupted attempt that
itself opened a connection, and a resend that another thread's `DescribeCollection` precedes or that a balancer separates from its `Connect`.
`TestKnownBugResendOfGoOrJavaAppliesTwice` shows the first.
