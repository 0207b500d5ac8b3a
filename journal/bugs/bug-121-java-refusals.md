# BUG-121: the Java SDK reported no error for a refused write

**Finder.** An independent tester (a model) of the clients.

**Symptom.** Without log owners, `upsert` and `delete` returned without an exception, and neither was applied.

**Cause.** `RpcUtils.retry` of SDK 2.6.13 catches its own final exception and returns null when its retries of `UNAVAILABLE` end.

**Fix.** For a gRPC client in Java, the proxy repeats a refused call itself, with the SDK's default backoff, for 210 s or until the call's deadline. It then answers
`DEADLINE_EXCEEDED`, which the SDK throws. Searches and queries keep `UNAVAILABLE`.

**Rejected.** Failing at once would end the retries under backpressure on which loaders rely.

**Test.** `TestRefusedChangeOfTheJavaSDKIsRetriedAndEndsWithACodeThatItThrows` fails without the retries.

**Cost.** A waiting call keeps its share of the proxy's request memory. A deadline, and no longer `RetryConfig`, shortens the wait.

**Request memory.** A call without request memory reaches no handler, and an attempt does not say whether it is the last. So a Java change always gets
`RESOURCE_EXHAUSTED` there, which the SDK throws, and so does one whose body does not arrive in time. Such a call is no longer retried by the SDK.
The tests are `TestJavaChangeWithoutRequestMemoryAlwaysGetsACodeThatTheSDKThrows` and `TestStalledRequestLosesItsReservation`.

**Failed attempt.** The first fix answered that code only during 9 s of every 192 s of refusals, so that each call with the default retries had an attempt there.
A client with a shorter `RetryConfig` still got null, and younger calls failed by chance.

**Not reproduced.** Without any proxy the SDK does not return null: a delete on a stopped cluster was still waiting after 10 minutes.

**Remaining.** A load balancer's own `UNAVAILABLE` never reaches Segue (`java_returns_null_after_refusals`). The [add-on](../protocol/idempotency-add-ons.md) throws for a write.
A catalog call returns `void`, so no wrapper sees its failure; `maxRetryTimes(1)` bypasses the faulty loop.
