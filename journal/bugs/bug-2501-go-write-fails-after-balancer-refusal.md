# BUG-2501: a Go write fails after a balancer's own refusal

**Finder.** An independent tester (a model) of the fixes of 0.7.0.

**Symptom.** Behind an Envoy without health checks or retries, one proxy stopped. 10 of 20 unkeyed upserts that alternate between two values got an unknown outcome, and wrote nothing. 0.6.0 failed none.

**Cause.** Envoy refuses the first attempt itself, and the SDK sends a marked resend. Its lookup [ignores delivery notices](../protocol/refused-resends.md#balancers-that-terminate-http2), and finds the client's earlier equal write.

**Open: no server can fix it.** The Go SDK 2.6.2 ran two programs behind a balancer that recorded what it forwarded:

| | First call | Second | Third | Right result |
| --- | --- | --- | --- | --- |
| One goroutine writes A, B and A. The balancer refuses the last first attempt. | A | B | A, with `x-retry-attempty: 1` | A |
| One writes A, whose response the balancer loses. Another can read A, and writes B. | A | B | A, with `x-retry-attempty: 1` | B |

In each, both A had equal bytes, and all calls one `identifier`. The only other header is a timestamp, which is new for each attempt. So a rule that uses the client, the attempt number or the client's later writes treats both alike.

**Failed attempt.** A build that honours the notices failed none of the 20 upserts. In the second program it applied A twice, and undid the acknowledged B. A visible refusal is better.

**What avoids it.** The balancer knows that it has sent nothing. With `retry_on: connect-failure,refused-stream` and `num_retries: 3`, none of 20 upserts failed in each of three runs with Envoy. The guide names that policy. A key also avoids it.

**Test.** `go_write_fails_after_balancer_refusal` in `test/knownbugs`, an expected failure.
