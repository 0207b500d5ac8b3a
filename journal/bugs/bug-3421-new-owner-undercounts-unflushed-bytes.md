# BUG-3421: a new log owner undercounted the unflushed bytes

**Finder.** A developer (a model), as the remainder of [BUG-2324](bug-2324-leader-restarts-flush-interval.md).

**Symptom.** After a takeover, a shard was flushed only after another `--flush-bytes`, or at the interval. The limits of the log's volume started again too.

**Cause.** A new owner read the indexes of only the last 256 chunks.

**Fix.** It also lists the earlier unflushed chunks, reads at most 256 of their indexes, at equal distances in their bytes, and scales those. The count is exact up to 512 chunks. A shard is still never taken for idle on an estimate.

| Option | Verdict |
| --- | --- |
| Read every index | Rejected: thousands of GETs in each handover. |
| The predecessor or the leader passes its count on | Rejected: a crash of either loses it. |
| Extrapolate from the last chunks | Rejected: small writes follow a bulk load. |

**Tests.** `inherited_usage_test.go`.

**Cost.** One LIST per 1,000 earlier chunks and up to 256 GETs, after the request IDs are loaded. Row counts still cover only the last chunks.
