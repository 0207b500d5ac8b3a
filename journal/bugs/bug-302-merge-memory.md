# BUG-302: a merge exhausted the memory of each data node in turn

**Finder.** A developer (a model), while testing the first fix of BUG-302.

**Symptom.** With `RLIMIT_DATA` at 600 MiB, a `compact` of one shard of 6 million rows ended both data nodes.

**Cause.** Only conversions waited for a worker's memory.

**Fix.** The leader admits every merge, rewrite and training against the worker's report, which nodes of a3fa6a5 also send. An idle worker gets smaller segments
if only those fit. A task that fits nowhere leaves the shard's plan for 5 s at a time, so that smaller merges get its inputs, and the status names it.

The estimate is 32 bytes per row and tombstone, and five segments with their indexes. A first attempt had 24 bytes and omitted the indexes, which are 40% of a segment
at 8 dimensions. Its worker still crashed at 600 MiB. The conversion's earlier 96 bytes would have kept that merge from ever starting, so conversions now use this estimate for the worker too.

| Limit | Result of the same `compact`, once each |
| --- | --- |
| 300 MiB | It waited, with "218 MiB of available memory, and needs 277 MiB". |
| 600 MiB | It wrote 14 segments. The worker mapped 539 MiB. |
| 900 MiB | It wrote 7 segments, as without a limit. The worker mapped 771 MiB. |

**Tests.** `internal/control/maintenance/merge_memory_test.go`.

**Cost.** A worker with little memory runs fewer tasks at a time. A host with under 128 MiB of available memory runs none, which ends in refused writes.

**Remaining.** A flush does not wait for memory; [its log's owner bounds it](bug-732-log-owner-memory.md). The estimate of a training was not compared with a capped process.
