# BUG-120: with a frozen clock, Node's repeated write was dropped

**Finder.** An independent tester (a model) of the documented limits.

**Symptom.** With `Date.now` mocked, the last call of "upsert, delete, the same upsert" was acknowledged and dropped, 50 of 50 times.

**Cause.** The client identifier and the millisecond were taken for a unique call key.

**Fix.** Each connection remembers the writes of its latest timestamp. An equal write is new if the earlier one has succeeded and another call has begun since under that timestamp.

**Rejected.** Counting every equal write after a success as new would apply a resend twice behind a balancer that keeps its connection to the proxy.

**Test.** `TestRepeatedWritesOfNodeWithAFrozenClockAllApply` fails without the history.

**Cost.** Such a repeated write has no key, so its own resend is not recognized.

**Remaining.** With a frozen clock, the write is still dropped if the connection was renewed in between, or if only another client or a delete by filter changed the row. Those
calls equal a resend. `TestKnownBugRepeatedWriteOfNodeWithAFrozenClockIsDroppedOnANewConnection` shows it.

## The remainder: an unknown outcome

Those calls equal a resend, so success is wrong for one execution, and applying the call for the other. The proxy now asks whether the ID is logged before it appends. If so, the call succeeds only if a strong read
shows its rows in place, and otherwise reports an unknown outcome. Its repetition on that connection applies. The ID is unchanged, so a resend is still recognized by d58eb88, and behind a balancer.

**Rejected.** Treating Node like any unkeyed client would apply all calls of a frozen clock, but would lose both of those. A random suffix in the ID would show a match without a lookup, but d58eb88 would not find it.

**Cost.** One call to each written log; not measured. A real resend whose row has been overwritten gets an unknown outcome instead of success.

**Test.** `TestRepeatedWriteOfNodeWithAFrozenClockSucceedsOnlyIfItIsInEffect` replaces the expected failure.
