# Write stalls in a rolling restart

## Problem

`headline` of a3fa6a5 stalls writes for 0.4 to 0.6 s. Once every unkeyed gRPC write made a lookup ([BUG-111](../bugs/bug-111-unkeyed-resends.md)), it had 1.2 and 3.4 s on a quiet host, and 8.9 and 10.7 s on a
[saturated one](../search/read-admission.md#write-stalls). It reproduces without search load:

```
segue-dev bench --scenario headline --rows 50000 --dimension 8 --query-nodes 2 --replicas 2 --proxies 2 \
  --connections 4 --search-rate 5 --seed 1 --warmup 2s --baseline 25s --until restarted --tail 4s
```

That keeps the 500 writes/s and the store's latency of 15 ms, with a p99 of 120 ms.

## Causes

**The successor read the request IDs from the bucket.** It owned the log after 0.1 to 0.4 s, but every write then waited for the IDs: 1.3 to 1.5 s after 25 s of writes, and 1.3 to 2.6 s with a full window of 300,000 IDs per log.
By the code, that is at least 14 serial round trips, 8 of them for the indexes of the last 256 chunks, and up to 257 more GETs for the checkpoint that a term's first chunks lack.

**Concurrent first writes of a connection each revoked the collection's tokens.** A connection recorded its revocation only when a write had succeeded. Until then, each of its writes revoked the tokens of every log, waited for a PUT,
and made three serial lookups per log. Each revocation made all writes in progress conflict, which delayed that success. Busy connections are renewed every 10 s, so the write p99 rose from 0.3 to 1.2 s at seconds 10 and 20 without any
restart. With a restart, proxies and log owners used three times their usual CPU time for 10 s, and logged a third of the usual chunks.

Two other suspects were the priority of log owners, which is unchanged and was not tested, and the timeouts of a handover, none of which took over 0.4 s.

## Changes

- The successor streams the predecessor's table with `TransferRequestIDs`, while it writes its fence. It uses the copy only if the predecessor's own table was complete, the stream ended with OK, and the fence is at the predecessor's end.
  Otherwise it reads the bucket as before. The IDs keep their age, so frequent handovers do not let the table grow.
- The writes of a connection share one revocation for each collection, and then make the usual batched lookup. A resend that the Go SDK marks still has its own. The first attempts of a broken connection took their tokens before it broke,
  so the first revocation of its successor covers them all. The gap for [overlapping connections](../bugs/bug-111-unkeyed-resends.md#overlapping-connections) remains, and now starts one write's latency earlier.

No write is exempt from the lookup.

## Results

Each figure is one run on 8 cores of an Intel Xeon host, shared with other work. They were not alternated, and the load generator's echo shows how unequal the noise was. No run had a wrong answer.

| Code | Baseline | Longest stall, s | Failed writes | Retries | Wait for the IDs, s | Worst window of the echo, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 25 s | 8.1 | 0 | 2,950 | 1.3 to 1.5 | 24 |
| Only the transfer | 25 s | 11.1 | 4,663 | 33,211 | 0.09 to 0.39 | 296 |
| Only the shared revocation | 25 s | 6.6 | 0 | 3,850 | 1.2 to 1.7 | 42 |
| Both | 25 s | 0.6 | 0 | 0 | 0.05 to 0.07 | 2 |
| Both | 25 s | 0.9 | 0 | 0 | 0.06 to 0.15 | 9 |
| Before | 320 s | 9.9 | 121 | 13,948 | 1.3 to 2.6 | 13 |
| Both | 320 s | 0.8 | 0 | 0 | 0.06 to 0.13 | 14 |

The full `headline`, and the saturated cluster, were not run with these changes.

## Rejected, without an implementation

| Option | Reason |
| --- | --- |
| The successor loads the IDs before the predecessor stops. | It needs an assignment in two phases. |
| `GetRequestIDs`, which d58eb88 has | It needs a call for each 1,024 chunks, and states neither the table's start nor whether the table is complete. |
| Later writes wait until the connection's first write has ended. | They would wait for its PUTs, and for any conflict or equal write that it meets. |

## Limits

- After a crash, and from an owner of d58eb88, the IDs still come from the bucket. The third row is the closest measurement: a wait of 1.5 s became a stall of 6.6 s on a busy host. Why the backlog drains so slowly was not measured.
  By the code, its tokens conflict, its lookups leave their batches, and the proxies shed writes, which the clients retry after a backoff.
- With `--faults --query-nodes 3 --replicas 3 --baseline 20s --until finalized`, one run stalled for 4.5 s, against the 4 s that `failure` allows. It had 64 retries, and no wrong answer.
- Indexing the copy takes time in proportion to its IDs. Logs far above 500 writes/s were not measured.
- A standby that follows each log was considered for crashes, and not built. With 24 writers and a store of 20 ms, one `kill -9` stalled writes for 1.45 s, and the earlier rate of 230 writes/s was back in the third second. None failed.
  The 8,271 IDs loaded in 0.4 s, within the 1.1 s for which the successor must outlast the lease anyway. Far larger tables were not measured.
