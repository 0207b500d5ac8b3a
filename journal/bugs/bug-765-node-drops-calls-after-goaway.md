# BUG-765: the Node SDK drops its open calls after a GOAWAY

**Finder.** An independent tester (a model) of repeated writes.

**Symptom.** Without a fault, 8 Node clients inserted distinct rows with automatic keys for 65 s. a3fa6a5 duplicated 2 of 16,457 rows, and 62810dd 7 of 6,946. Since 0161266, such calls failed with "may be the resend", and their rows were stored.

**Cause.** Node's `http2` closes the session at any GOAWAY, and `ping()` on a closed session fails without sending. grpc-js 1.14 (`maybeSendPing`) then ends every open call with `UNAVAILABLE: Connection dropped`, and the SDK resends it. The SDK's keepalive interval is 10 s, as is the age at which a busy connection is renewed. A drain sends the same frames.

**Fix.** A connection whose first call has Node's user agent gets one GOAWAY, with the last stream ID, just before the trailers of its only open call. Other clients get the same frames as before.

- A renewal accepts calls until then.
- A shutdown ignores new streams until then, and the GOAWAY refuses them. grpc-js repeats a refused call of up to 1 MiB, and the SDK a larger one. An idle connection gets the GOAWAY at once.

Node now also acknowledged the delivery PING after the last response, in every run.

**Failed attempts.** A GOAWAY after the trailers refused the next call of a sequential caller at 33 of 34 renewals, because that call starts before Node reads the next frame. A renewal's GOAWAY on an idle connection refused calls in transit. Both failed requests above 1 MiB with `maxRetries: 0`.

**Test.** `test_connection_renewal.py` runs the SDK with a 1 ms keepalive interval, and fails on the parent with `Connection dropped`. `idle_goaway_test.go` checks the order of frames.

**Cost.**

- A Node connection whose calls always overlap is renewed only after several failed calls ([BUG-767](bug-767-node-stays-on-an-isolated-proxy.md)). An idle one is renewed at its next call.
- In a drain, [some](bug-766-node-calls-wait-in-a-drain.md) of Node's new calls wait for the running calls of their connection, at most 8 s. One above 1 MiB uses one of the SDK's retries. With `maxRetries: 0`, it fails with `UNAVAILABLE` and has no effect.
