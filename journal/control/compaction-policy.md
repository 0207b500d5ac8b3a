# Compaction policy

The run limit and the dead-row trigger below were replaced; see [compaction-debt.md](compaction-debt.md).

**Problem.** Every sorted run adds a slice to each probed list, so a shard needs few runs. Every merged byte crosses the
store four times with two replicas (read, write, two downloads), so write amplification must stay low too.

**Choice.** Merge only when a shard has more than K runs. Take the smallest runs, and extend the selection while the next
run is at most `ratio` times the selection, with `ratio = max(floor, (shard / smallest)^(1/K) - 1)`. K is 5, and 10 during
a bulk load.

Write amplification, the flush included, for equal flushes and instant tasks
(`go test -v -run RunCount ./internal/compaction`, with the floor edited). 30 flushes of 32 MiB are a `headline` shard,
and 1,000 are a shard at the split size.

| floor | K=5: 30 / 170 / 1,000 flushes | K=10: 30 / 170 / 1,000 flushes |
| --- | --- | --- |
| 0.3 | 2.93 / 4.50 / 7.25 | 2.67 / 9.94 / 49.7 |
| 0.5 | 2.67 / 4.43 / 7.24 | 2.00 / 8.71 / 49.5 |
| 0.8 | 2.67 / 4.43 / 7.24 | 2.00 / 3.01 / 43.7 |
| **1** | 2.67 / 4.41 / 7.23 | 2.00 / 2.94 / 3.95 |
| 1.25 | 2.87 / 4.58 / 7.26 | 2.07 / 3.81 / 5.62 |

The mean run count with floor 1 is 3.4 to 4.1 for K=5, and 5.6 to 8.0 for K=10.

**Wrong guesses.** The first floor was 1.25, to tolerate uneven flushes; it cost 42% at K=10. A floor below 1 looked like
less merging, but the large runs then never merge, all K slots fill, and each flush rewrites the smallest run.

**Decided without measurement.**

- Dead rows trigger at 30%. At the `headline` rate, 0.16% of the rows die per second. If they are spread evenly, 20% would
  rewrite 6 GB every two minutes, about half of the store's bandwidth.
- Conversion and dead-row rewrites take one segment and keep its run, since the list range does not change. Reassignment
  cannot: one segment spreads over all new lists and becomes a run, so it takes up to 32 segments at once.
- A merge of runs is one task. Cutting it by list range needs several tasks that commit together and read overlapping
  inputs. That is the next step if merges of 16 GiB prove too slow.
- Retraining on 4x growth would rewrite a bulk load several times. It waits for the end of the load, or for 64x.
- Conversion has no minimum segment age. An old-format segment is never new: no task writes one after the gate commits.
- Tombstone files are merged for their count without reading segments, because the filtering merge reads every key of
  the shard.
