# BUG-707: the later runs of a pymilvus program that only deletes were refused

A fix of [BUG-111](bug-111-unkeyed-resends.md) caused it; no release had it.

**Finder.** An independent tester (a model) of that fix.

**Symptom.** After one run had got SIGTERM, each later run got an unknown outcome and deleted nothing. Without a fault, so did 5 of 319 runs that ended with `os._exit`.

**Cause.** Such a program needs no schema, so each run looks like a resend. Its delete had begun to log a hash, and a process can exit before it acknowledges the response.

**Fix.** That part is undone: after a `Connect`, pymilvus logs no hash up to its first rows, a `DescribeCollection` or the end of 10 s. The tester's scripts then had no refusal in 10 and 629 runs.

**Rejected.** Sending the missing notice after a refusal would still refuse one valid run. The `Connect` of a reconnect has nothing that tells it from a new client's.

**Test.** `TestEqualCallsOfPymilvusAllApply`, again with a mock that gets no notices.

**Cost.** The resend of such a delete applies twice again, as in the releases, and follows a name that has moved.

An independent tester (a model) of this fix showed that the first insert after a reconnect was unprotected too, in 5 of 5 runs.
Omitting the hash only for deletes [failed too](bug-111-unkeyed-resends.md#the-first-rows-of-a-pymilvus-connection).

**Reversed.** This fix traded a visible refusal for silent duplicates. It is removed, and the refusal is the [accepted price](bug-111-unkeyed-resends.md#one-rule-for-every-unkeyed-grpc-write) of applying no resend twice.
