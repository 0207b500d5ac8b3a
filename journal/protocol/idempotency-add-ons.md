# Add-ons that send an idempotency key

**Problem.** A balancer that terminates HTTP/2 acknowledges a response itself, so an SDK's resend equals a second call, and no server can tell them apart.
The key must be created above the SDK's retry loop, and only Go has a public way to set a header per call.

| SDK | Chosen | Rejected |
| --- | --- | --- |
| Python | Override the private `_generate_call_context` | `client_request_id=` is public, but counts only with a collection property. Without that property the add-on would do nothing, silently. An interceptor is below the retries. |
| Go | A wrapper that puts the key in the context | An interceptor is below the retry after a schema mismatch. |
| Node | An interceptor in front of the SDK's list | A first version delayed the connection with `__SKIP_CONNECT__`. That is unnecessary, since grpc-js keeps a reference to the list. `client.metadata` is shared by concurrent calls. |
| Java | A subclass that reads the stub by reflection, and keeps the key in a `ThreadLocal` | `clientRequestId` needs the property too. |

The page quotes the files that the client tests run, and a test compares them. A package per SDK would need four registries for under 70 lines each.

**Test.** `test_write_whose_first_response_is_lost_applies_once` loses the first response of each write, and lets another client write before the resend.

**Finding.** Its first Java version deleted by `ids`, and failed: `VectorService.delete` stores the derived filter in the request, and refuses a request
with both. So the SDK cannot resend such a delete (BUG-912).

**Catalog calls (BUG-3021).** The Java add-on overrode three methods, so its other calls had no key. Overriding the 60 or so changing methods would miss the next one that
the SDK adds. Every call passes `RpcUtils.retry`, so the add-on now replaces that object, at the cost of a second private field. Go got an interceptor for the same reason, and keeps
its three wrappers for the retry after a schema mismatch.
