# BUG-752: Node's Strong search was stale after a change of the collection's level

**Finder.** An independent tester (a model) of the clients.

**Symptom.** After a Bounded collection became Strong, or its alias moved to a Strong one, 45 to 56 of 300 searches with `ConsistencyLevelEnum.Strong` returned a deleted row.

**Cause.** The SDK sends the level that it has cached, for up to 12 minutes. The fix of BUG-206 compared it with the current level.

**Fix.** Every Node search runs as Strong, since any level in it may stand for Strong.

**Test.** `TestNodeSearchIsStrongWithAnyCachedLevel`. It replaces a test that expected `Eventually` to stay weak, which was this bug.

**Cost.** A Node search always needs a read index, and so waits while a log has no owner. Node's queries and its `HttpClient` keep their levels. The latency was not measured.
