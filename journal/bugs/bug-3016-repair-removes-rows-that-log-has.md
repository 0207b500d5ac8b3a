# BUG-3016: `repair` removed rows that the log still had

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** After the loss of a merged segment, 0 of 2,000 rows remained, although the untrimmed log had every one. With a smaller `--segment-bytes`, 1,600 did.

**Cause.** The repair accepted only a repeated flush with the same bytes, which a merge rarely has, and it repeated flushes with the default segment size.

**Fix.** The repeated flush has the configured size. If no output is identical, the repair flushes the untrimmed chunks below the segment's sequence again, and omits each row whose position a remaining segment has. The outputs and their tombstones replace the segment in one swap.

- The tombstones reach to the flush sequence, because a merge may have dropped a replayed row together with the tombstone that covered it.
- The task has the fields of the widest segment beside the lost one. The first version used those of the lost one, and an independent tester (a model) showed that every repair then failed after an added field. A replay that meets a corrupt input is now omitted.
- The replay starts after the last damaged chunk, which may have deleted any earlier row.
- With several lost segments, every identical rebuild precedes the first removal, and only the last removal replays. A file that returned after a replay would repeat its rows.

Lowering the flush sequence instead would store each surviving row twice, since a tombstone does not cover a row of its own position. The remedy still counts as a loss, because a segment does not record its lowest position.

**Tests.** `TestRepairReplaysTheRowsOfLostSegmentsThatAMergeWrote`.

**Cost.** The repair reads the keys of the shard's recent segments once per 256 chunks. It fails, and keeps the segment, if the replay fails otherwise.

**Regression.** An independent tester (a model) of the fixes showed that the replay failed beside stream nodes of 0.6.0, which refuse `omits_stored_rows`. Since 0.8.0 the task has that field only if a remaining segment can have a replayed row,
and then goes to a node that knows it (`TestReplayThatOmitsRowsRunsOnAWorkerThatKnowsTheField`). If there is none, the repair keeps the segment, and says to restart one (`TestKnownBugReplayBesideStoredRowsNeedsACurrentWorker`).
No task of 0.6.0 can do that work: a tombstone covers no row of its own position, so the rows would be stored twice. Removing the segment without a replay, as 0.6.0 does, would lose rows that one restart saves.
