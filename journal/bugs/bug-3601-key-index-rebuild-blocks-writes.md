# BUG-3601: the rebuild of a key index blocks writes below the row limit

**Open.** 0.7.0 has the bug too.

**Finder.** An independent tester (a model) of memory, who suspected a regression of 0.8.0.

**Symptom.** Rows of 2 dimensions were inserted into one shard, on query nodes of 256 MiB, whose row limit is 10 million. A load then waited for memory without end, and the collection refused every write, deletes included.
Reads were right in the three runs that checked them. After a restart of the query nodes, all rows loaded, and writes succeeded.

| Build | Million rows at the refusal, in runs on a busy host |
| --- | --- |
| 0.7.0 | 7.3, 6.2, 5.95; the finder's 8.2, 8.25, 7.3 |
| 0.8.0 | 7.05, 8.25, 6.6, 6.0, 7.35 |
| 0.8.0 before the fix of BUG-3560 | The finder's 5.5, 7.9, 6.85 |

The ranges are the same, so these runs show no regression.

**Cause.** A shard's key index has room for a quarter more rows, and is then built again while the serving view retains the old one. The blocked loads asked for that table: 7 bytes per row, 40 to 56 MiB.
One blocked heap had 138 of its 144 MiB: 40 of the old table, 37 of delete marks, and most of the rest for the rows that the blocked load would release.
The row limit counts one table, as after a restart. The point of refusal depends on how many rows are unflushed when a rebuild is due.

**Options.** None was built.

| Option | Objection |
| --- | --- |
| Count the second table in the row limit. | The limit would be 6.4 million rows, which four runs did not reach, and it would refuse rows that 0.7.0 accepts. |
| Reload a blocked replica. | All replicas of a shard block together, so a refusal of writes would become a failure of reads. It needs the coordinator to take them in turn. |
| Add a further table for the new segments when the rebuild does not fit. | Each lookup of a key probes several tables, and a merge still needs a table for its output beside those of its inputs. |

**Test.** `TestKnownBugKeyIndexRebuildBlocksLoadsBelowTheRowLimit`.
