# Mapping errors and consistency onto the Milvus protocol

## Problem

The SDKs retry writes by themselves and have no idempotency key. A retry is safe only if no log accepted any part of
the request, and it must happen in that case, or each log takeover would reach the application.

## Options

| Outcome | Candidate | Result |
| --- | --- | --- |
| Not written | Status 8 (rate limit) | Only pymilvus retries it. |
| Not written | gRPC `UNAVAILABLE` | Python, Go and Node retry it. **Chosen.** |
| Unknown | gRPC `UNKNOWN`, `INTERNAL` or `ABORTED` | pymilvus retries each of them, up to 75 times. |
| Unknown | An error in the Status field | Not retried, but there it would be the one Status error after which rows may have changed. |
| Unknown | gRPC `DEADLINE_EXCEEDED` | No SDK retries it, and applications already treat a timeout as ambiguous. **Chosen.** |
| Unsupported call | gRPC `UNIMPLEMENTED` | Node turns it into an empty success, so the proxy sends `INVALID_ARGUMENT`. |

A cost of `UNAVAILABLE`: pymilvus 2.6.17 responds by recreating its channel, which its threads share. That comes from
reading `connection_manager.py`; its effect under overload has not been measured.

A request that spans logs first asks each of them whether it admits writes, and only then appends. Without that check,
backpressure on one log would turn every such request into "outcome unknown".

## Consistency

Segue has two levels. Session first ran as Bounded when pymilvus reported no earlier write. That is wrong for a client
that writes through an alias and reads by name, because pymilvus keeps its timestamps by name, so Session is always
Strong. A Bounded read that carries a write timestamp under 5 s old also runs as Strong: the quick start inserts and
searches at once. The clock can only strengthen a read there, so no guarantee depends on it.

## Found by running the client

pymilvus types a default value by its Python value, not by its field: `default_value=0` on an Int16 field arrives as an
int64. Defaults are converted to the field's type and then validated like a row.

## The asynchronous delete of pymilvus

An independent tester (a model) saw that `AsyncMilvusClient.delete` does not retry. That is no defect of Segue: in pymilvus 3.0.5 it lacks the retry decorator of the synchronous method.
Six planned restarts of proxies failed none of 219 such deletes. Four kills failed 2 of 199 with `UNAVAILABLE`, which a killed process cannot prevent.
