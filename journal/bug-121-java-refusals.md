# BUG-121: the Java SDK reported no error for a refused write

**Finder.** An independent tester (a model) of the clients.

**Symptom.** Without log owners, `upsert` and `delete` returned without an exception, and neither was applied.

**Cause.** `RpcUtils.retry` of SDK 2.6.13 catches its own final exception and returns null when its retries of `UNAVAILABLE` end.

**Fix.** For a gRPC client in Java, the proxy repeats a refused call itself, with the SDK's default backoff, for 210 s or until the call's deadline. It then answers
`DEADLINE_EXCEEDED`, which the SDK throws. Searches and queries keep `UNAVAILABLE`.

**Rejected.** Failing at once would end the retries under backpressure on which loaders rely.

**Test.** `TestRefusedChangeOfTheJavaSDKIsRetriedAndEndsWithACodeThatItThrows` fails without the retries.

**Cost.** A waiting call keeps its share of the proxy's request memory. A deadline, and no longer `RetryConfig`, shortens the wait.

**Request memory.** A call without request memory reaches no handler, and its attempts do not identify it. While such refusals of Java changes continue, 9 s of every 192 s answer
`RESOURCE_EXHAUSTED`, which the SDK throws. Every call with the default retries has an attempt there; younger calls that are refused then fail too.
The tests are `TestLastingExhaustionOfRequestMemoryGivesTheJavaSDKACodeThatItThrows` and `TestEveryRefusedCallOfTheJavaSDKGetsAFinalRefusalWithinItsRetries`.

**Not reproduced.** Without any proxy the SDK does not return null: a delete on a stopped cluster was still waiting after 10 minutes.

**Remaining.** A request does not say how many attempts are left, so with a shorter `RetryConfig` the last one looks like the first of a default client
(`TestKnownBugJavaSDKWithFewRetriesGetsACodeThatItDoesNotThrow`). A load balancer's own `UNAVAILABLE` never reaches Segue.
