# The rewrites of a bulk load

## Problem

The [second load of 101 million rows](../measurements/hundred-million-rows.md) read each row 4.4 times in rewrites, and was indexed 470 s after its end. The goals are 2 and 300 s. The leader's log gives, per row:

| Cause | Input rows |
| --- | --- |
| Merges of runs during the load | 1.0 |
| The reassignment to a codebook at 25 million rows | 0.3 |
| After the splits, each child merged all of its parent's segments, because half of their rows counted as dead | 1.9 |
| The reassignment after the load, on the four index nodes only, which discarded those merges | 1.1 |

The last training took 118 s, of which 92 s were 100,000 reads of 16 KiB, 48 at a time. And the merges that the planner allowed during a long training were never started.

## Design

- **Partitioned runs.** During a load, a shard above an eighth of the split size writes each run in four hash ranges. A child gets only the segments of its range, so two splits need no rewrite of them.
  A split waits for a running partitioned rewrite, unless the shard is overloaded. The unmerged flushes become one run in each child.
- **No training after a large load.** From 32 Mi rows on, a load is retrained at 4 times its codebook's rows, with a codebook sized for 4 times the present rows: at 32 Mi, 512 Mi and 8 Gi rows. Its list count is then within a factor of 2 of
  the ideal one. By [the list counts' measurements](../search/two-level-ranking.md), that trades about a quarter of the codes against probes; it was not measured again. A smaller load keeps its final training.
- **Ordered loads.** That codebook has seen only a prefix. It is replaced after the load if a third of the rows are newer and the lists' imbalance exceeds 2. A run of the unordered synthetic rows has 1.06. A milder drift is left to the audits.
- **One merge per row.** A load may have 32 runs. While most runs of a large shard are flushes, it merges only those.
- **Training.** A sample whose reads would start less than 256 KiB apart is read in ranges of 4 MiB. After 30 s a second, idle worker repeats the training, and the first result is used. Neither was timed on separate machines.

Earlier releases read a partitioned run as ordinary segments. Their split gives both children all segments, and rewrites the foreign ones to nothing. Their repair may refuse to identify a shard that has split twice.
d58eb88 served and split 600,000 partitioned rows with exact counts, but into 11 shards where 4 were due: until a replica reports the foreign rows as dead, it counts them as live. So a split after a rollback can make up to four times the shards.

| Option | Result |
| --- | --- |
| One task that writes both children after the split | Not built. It still rewrites every row once per split, and at the end of this load. |
| Earlier splits during a load | Not built. The final size is unknown, and a search pays for each shard. |
| Sizing ahead from 16 Mi rows, beside the training at 64 times the rows | 2.15 per row at 101 million. A codebook at 14 million rows delayed the next to 55 million. So a load now has no training between 8 Mi and 32 Mi rows. |
| Rewrites on index workers while the data workers are busy, and the reverse | Built and removed. It gained nothing up to 250 million rows, and took 520 million from 425 s to 255 s. Generation 2 has one kind of worker. |
| Merging only the flushes in every shard | Under a conversion limit of 1 MiB/s, the soak test's pressure rose from 1.6 to 2.2. So it applies only to large shards that are not converting. |

## Results

`go test ./internal/control/maintenance -run LoadCosts -v -sweep-loads` runs the real planner and scheduler with the measured rates: 208,000 rows/s, 19 µs per rewritten row, 24 slots, and 60 s for a training of 101 million rows.
With a training of 2 minutes, it gave the previous code 4.0 and 455 s, against the measured 4.4 and 470 s. **These figures are simulated.** Each cell has the input rows per row, and the seconds from the last write to the last task.

| Million rows, initial shards | Before | After |
| --- | --- | --- |
| 10, 6 | 1.00, 55 | 1.00 to 1.48, 55 |
| 20, 6 | 0.90, 45 | 1.00, 100 |
| 35, 6 | 2.24, 145 | 1.88, 150 |
| 70, 6 | 2.34, 260 | 1.40, 120 |
| 101, 6 | 4.20, 525 | 1.31, 75 |
| 250, 6 | 5.11, 675; writes would be refused | 1.24, 165 |
| 250, 15 | 2.06, 705 | 1.09, 175 |
| 255, 15 | 3.63, 910 | 1.10, 60 |
| 520, 15 | Not run | 1.54, 425 |

A load that ends just after a training is the worst case: about 2 per row, and a training and a whole reassignment after its end. The next such size is 537 million rows.

| Without (the worse of two runs) | 101, 6 | 250, 6 |
| --- | --- | --- |
| Nothing | 1.36, 105 | 1.27, 170 |
| Partitioned runs | 3.27, 170 | 3.48, 165 |
| The training ahead | 2.06, 220 | 2.11, 460 |
| Merging only the flushes | 1.94, 190 | 2.21, 95 |
| The split's wait | 1.80, 145 | 1.57, 170 |
| The limit of 32 runs | 1.38, 95 | 2.04, 130 |

One real cluster loaded 2.5 million rows with `--split-rows=500000`, split 2 shards into 8, and upgraded under traffic, with no violation.

## The last files of a conversion

A file that a planned merge or reassignment had claimed got no conversion task, and so no part of the conversion's share of the slots. Behind shards with more debt, that merge never started. The share now goes to every task that replaces an old file.
And an old tombstone file no longer waits for a merge of the other tombstone files.
