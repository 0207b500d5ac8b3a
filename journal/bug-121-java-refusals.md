# BUG-121: the Java SDK reported no error for a refused write

**Finder.** An independent tester (a model) of the clients.

**Symptom.** Without log owners, `upsert` and `delete` returned without an exception, and neither was applied.

**Cause.** `RpcUtils.retry` of SDK 2.6.13 catches its own final exception and returns null when its retries of `UNAVAILABLE` end.

**Fix.** For a gRPC client in Java, the proxy repeats a refused call itself, with the SDK's default backoff, for 210 s or until the call's deadline. It then answers
`DEADLINE_EXCEEDED`, which the SDK throws. Searches and queries keep `UNAVAILABLE`.

**Rejected.** Failing at once would end the retries under backpressure on which loaders rely.

**Test.** `TestRefusedChangeOfTheJavaSDKIsRetriedAndEndsWithACodeThatItThrows` fails without the retries.

**Cost.** A waiting call keeps its share of the proxy's request memory. A deadline, and no longer `RetryConfig`, shortens the wait.

**Remaining.** The SDK still returns null if no attempt reaches a handler: while no proxy is reachable, or its request memory is exhausted. The first needs a fix of the SDK.
`TestKnownBugExhaustedRequestMemoryGivesTheJavaSDKACodeThatItDoesNotThrow` shows the code of the second.
