# Compaction that keeps up with the writes

## Problem

At the `headline` write rate, 16,250 vectors a second are added and as many die. In a soak, the data grew from 6.8 to 11 GB in 17 minutes,
and searches were shed. On 60 machines, a conversion reached 4% in 342 s. There were four causes:

- The policy needed too much. Reclaiming a byte at 30% dead rows moves 10.3 bytes with two replicas, and a limit of 5 runs rewrote each flush
  about twice more. By arithmetic that is 200 MiB/s of a 300 MiB/s store.
- Any slow search lowered the budget: a burst, a noisy host, or the missing compaction itself. The baseline spanned 3 s, so it had no burst.
- Every free slot got a task, and up to 49 shared the budget.
- Nothing refused writes.

## Method

`soak_test.go` in `internal/role/maintenance` runs the real manager in simulated time against a model of sizes. All figures below are from
it, with 2 replicas and 300 MiB/s unless stated. The steps are cumulative, in the order in which they were made, with seeds 1 and 2. The
store traffic includes 33 MiB/s of flushes and their downloads.

| Step | Conversion | Stored rows per live row | Most runs | Store, MiB/s |
| --- | --- | --- | --- | --- |
| Before (commit `b0c2b86`), in the 20 minutes from 5 minutes after the conversion | 1,442, 1,588 s | 1.72–2.50 | 67 | 149–170 |
| A floor from the flush rate; a whole-shard merge at a dead ratio of 0.6; 12 runs; at least 2 tasks, each counted as at most 64 MiB | 230, 251 s | 1.34–1.61 | 30 | 159 |
| 20 runs; tasks counted at their size; one more task whenever the budget was unused for 0.2 s | 218, 266 s | 1.32–1.58 | 39 | 162 |
| That delay grows with the task's size (seed 2, a trace of 18 minutes) | about 270 s | up to 1.63 | 54 | |
| PUT congestion needs 3 steps; a log's shards are flushed early at 8 times `--flush-bytes`, not 3; small runs are converted first | 143, 153 s | 1.17–1.42 | 23 | 122 |

## What failed

- Counting a large merge as one segment let six of them run at once. Each took three minutes, and its output was already 20% dead.
- Starting a task whenever the budget was unused for a moment did the same, because a flush briefly makes the store the bottleneck.
- Running merges one at a time first made things worse. It exposed that flushes, which are exempt from the budget, raise the PUT latency
  for up to two steps, and the controller blamed the merge and stayed near 50 MiB/s. With many tasks, their queue had hidden that.
- A single limit with a floor would ignore a congested store. With two limits, the one that was not binding kept probing upward, and
  overshot when the other recovered; and both lowered the rate for the same event. Now only the binding one increases, and a decrease
  discards the samples of both.
- Stopping the increase at 70% of the tolerated share of slow searches left a worst window of 9.0 ms in the throttle's simulation, whose
  bound is 8.5. At 50%, it reached 63% of the store, below the bound of 65%. 60% meets both, so the margins are thin.

## Decided by arithmetic

- With dead ratio x, a whole-shard merge moves (4 + x) / x bytes per reclaimed byte with two replicas: 7.7 at 0.6, and it also merges the runs.
  Rewriting segments in place at the same ratio costs as much and merges nothing. The price is one large task, and cache space for two copies.
- 20 runs rely on the merged in-memory index, with which a search costs the same for any run count. A `headline` shard flushes about 17
  times between two such merges, so it needs no other merge.
- The floor follows the flush rate and not the pending bytes: a deadline for those would demand gigabytes per second for one large shard.

## On a real cluster

One run on 7 shared cores, which it nearly saturated: 2.4 million rows in 3 shards with 2 replicas, 25,000 written rows/s, 1,000 searches/s,
300 MiB/s. The conversion took 55 s. In the 240 s after it, the data stayed between 2,100 and 2,420 MiB from the first merge on, the shards
were merged in turn about every 35 s, and no search failed. The baseline and restart stages had 566 failed searches, and p99 was too
disturbed by the host to compare. The full-size 30-minute run was not part of this.

## Control run

A search never waits for the store, so saturating the store harms writes first. One run each on 7 cores of a shared host. The host was quieter
during the later, throttled runs of the last two pairs, and the baselines show it, so only the write latencies are comparable.

```sh
bin/segue-dev bench --shards 2 --query-nodes 4 --proxies 1 --search-rate 700 --write-rate 2000 --baseline 15s \
  --rows 1500000 --data-nodes 8 --mib-per-second 60 --server-flag coordinator:--disable-throttle
```

| Rows, data nodes, store | Throttle | Search p99: baseline, worst window | Strong p99 | Write p99 | Staleness | Conversion |
| --- | --- | --- | --- | --- | --- | --- |
| 600,000, 4, 30 MiB/s, before query nodes limited their downloads | Off | 10.9, 33.7 ms | 20 ms | 1,349 ms | 0 ms | 67 s |
| | On | 17.3, 22.1 ms | 28 ms | 233 ms | 0 ms | 71 s |
| The same, with that limit | Off | 8.0, 13.9 ms | 17 ms | 263 ms | 0 ms | 66 s |
| | On | 3.3, 4.2 ms | 4.4 ms | 187 ms | 0 ms | 67 s |
| 1,500,000, 8, 60 MiB/s, with that limit | Off | 7.2, 34.7 ms | 28 ms | 586 ms | 0 ms | 81 s |
| | On | 3.9, 6.4 ms | 5.8 ms | 191 ms | 0 ms | 91 s |

The emulator delays a request by 3.9 ms per concurrent transfer at any bandwidth, so the harm grows with the number of nodes and segments, not
with a tighter store. The last run was not valid: its recall was 0.942 in one stage.

## Refusal by collection

The refusal was a flag of the log, so repeated imports into one collection refused the writes of every other collection on that log. The flag is
now part of the collection's route, and the proxy checks it before it encodes a row. A list in the owner's append status would have needed a lookup
for each log of each write, and the proxy does the refusing in either design. Released proxies ignore the flag, for the length of a rolling restart.
