# When a client's compaction is complete

## Problem

`get_compaction_state` returned `Completed` while the segments held rows that were deleted before `compact`. Comparing the
segments' row counts with `count(*)` showed three causes. The deletes were still in the log, so the merge had no tombstones.
An earlier merge cleared the one flag that a second request had set. And that flag was in the leader's memory only.

## Options

Only the last one was built; the others were rejected on paper.

| Option | Why not, or why |
| --- | --- |
| Flush first, and count requests instead of setting a flag | A change of leader still loses the request. |
| Report `Executing` while any tombstone covers a segment | It never completes under continuous writes. |
| Encode the goal in the compaction ID, and let each poll drive the merge | One sequence per log does not fit in the 53 bits that a JSON client keeps, and nothing would run without polls. |
| Store the goal with the collection | It costs one conditional write per call, and any leader can evaluate it from the manifests. |

## Decision

`compact` flushes, and stores each log's flush sequence in an attribute of the collection. Attributes are opaque to the first
version, so no format changes. A segment is pending while its `deletes_applied_sequence` is below that sequence and a tombstone
file covers it, or it holds rows of a sibling shard. The planner merges while a pending segment is mergeable, and the state is
`Executing` while one exists. A segment that keeps failing therefore keeps the state at `Executing`, and does not block other tasks.
