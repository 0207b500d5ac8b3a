# Overload

## Problem

The proxy had fixed limits only: 768 reads per collection, and 256 MiB of writes. Those are seconds of queue on a slow cluster, and
lower values would refuse a fast one during a 50 ms stall.

## Reads

A controller per collection watches the queue delay, starts only when that has stayed high for half a second, and then holds the median
near 5 ms with a concurrency limit ([docs/read-path.md](../docs/read-path.md)). It starts late and aims low on purpose. One threshold
would either refuse a closed-loop client that merely keeps 20 ms of work queued, or leave 100 ms of queue in a real overload. Hedges stop
while it sheds.

`bench` with 400,000 rows, `nprobe` 2000, 2 proxies and 2 query nodes of one processor each, which sustain 2,700 searches/s. 1,370
searches/s with retries, and a surge of 6,850 more without. One run each:

| During the surge | Fixed limits | Controller |
| --- | --- | --- |
| Surge searches answered per second | 501 | 1,365 |
| Their p50 and p99, ms | 1,739 and 1,961 | 26 and 126 |
| p99 of a refusal, ms | 103 | 65 |
| p99 of strong searches, with retries, ms | 8,582 | 151 |
| p99 of writes, ms | 214 | 178 |
| Regular searches that failed after 10 s of retries | 5,547 | 0 |
| p50 in the 6 s after the surge, ms (2.5 and 4.5 before it) | 2,156 | 12 |

With fixed limits the throughput collapses and stays down after the surge. The admitted p50 of 26 ms is the floor of 32 reads per proxy
on a cluster this slow. A lower floor would starve a cluster whose delay comes from a busy host.

The first version compared the delay with 5 ms directly. Behind a 20 ms round trip it would have fallen to the floor and never stopped
refusing, so it now subtracts the lowest recent delay.

## Writes

A store of 30 MiB/s, 1,000 searches/s, and a surge of 120,000 written rows/s for 10 s (the first column: 150,000, on a larger collection). One run each:

| | Fixed limit | The reads' controller (commit b986b49) | Age of the oldest write |
| --- | --- | --- | --- |
| p99 of acknowledged surge writes, s | 6.2 | 10.0 | 4.7 |
| Acknowledged rows per second, of those offered after the first 2 s | 39,700 | 48,500 | 14,700 |
| Search p99 during the surge, and in the next 10 s, ms | 1,252 and 1,221 | 97 and 1,221 | 32 and 23 |
| Peak memory of both proxies, GB | 2.6 | 2.1 | 0.8 |

The controller failed: an overloaded log completes writes every few seconds in one large chunk, so it saw too few samples to start. The
rule that is kept refuses while the oldest write is 1 s old and 16 MiB are in progress. The first two columns acknowledge more only
because they finish their backlog after the surge.

It is still coarse. It admits everything for a second and then nothing until that has drained, so admitted writes wait for seconds, and
small writers are refused with the large one. A limit that follows the log's measured rate would do better.

## The floor of 96 reads

The tables above were measured with a floor of 32 reads per proxy. In a `headline` run on a host that other work kept busy, that floor
made shedding permanent: the delay came from the scheduler and stayed above the 5 ms target at any limit, so two proxies admitted about
4,000 of 9,000 searches per second while cores were idle, and the retries kept the refusals going. The floor is now 96, which sustains
3,000 searches per second and proxy at a latency of 32 ms. It raises the latency of admitted reads in a real overload in proportion.
