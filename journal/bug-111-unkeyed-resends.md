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
so without any fault it would refuse a write beside an equal one that takes over 1 s. That follows from the code, and was not reproduced. Waiting for the end of the equal write's connection was not tried.

**Remains.** Java, and Node's inserts with automatic keys and deletes by filter (`TestKnownBugResendOfJavaAppliesTwice`). pymilvus, if it does not reconnect, as with version 2 and with the `Collection` API of version 3, if the interrupted attempt had itself opened
its connection, if another thread's `DescribeCollection` precedes the resend, or if a balancer separates it from its `Connect`.

An independent tester (a model) of the fix for Go found two more cases. No fix has been attempted.

| Case | Cause | Test |
| --- | --- | --- |
| Another client completes an equal write before the resend. | The lookup gets only the latest ID with the hash, which has a notice. The owner needs an index of those without one. | `TestKnownBugDeliveredEqualWriteHidesAnUndeliveredOne` |
| A pymilvus client deletes within its first 10 s, before any rows. | Such a write logs no hash, so that a repeated script is not refused. | `TestKnownBugResendOfTheFirstDeleteOfPymilvusAppliesTwice` |
