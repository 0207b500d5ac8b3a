# BUG-3203: the repair of a record from before several splits deleted every row

**Finder.** An independent tester (a model) of the fix of BUG-3023. In 0.7.0 it needs a rollback of the record and its shadow. That fix had extended it to their loss.

**Symptom.** After three levels of splits, `repair --yes` restored a record with one shard, reported its collected manifest as missing, and restarted that shard empty. Garbage collection then deleted the 8 intact manifests and their files.

**Cause.** etcd's copy of the record was that of the last schema change. The guard `hasLaterShards` saw only the manifests up to two IDs after the record's last, which were collected too.

**Fix.**

- The count that selects etcd's copy includes the splits, so the leader stores the record after each, and a repair saves every row. A copy below that count is refused.
- The audit of a damaged collection claims every listed manifest. So the guard also holds without etcd, and after a leader of an earlier release.
- By reading: if a snapshot keeps the parent's manifest, the files that its descendants have compacted were reported as lost, and their removal would have lost the rows. That remedy is refused too.

**Tests.** `TestOutdatedRecordIsRestoredWithItsLastSplit`, `TestRecordFromBeforeSeveralSplitsIsNotRepairedAtTheCostOfTheirShards` and `TestFileThatLaterShardsHaveReplacedIsNotRemoved`.

**Cost.** An etcd value for each collection that has split, and one more listing in each audit of a damaged collection.

**Remains.** Without etcd's copy, only a restored record or a backup ends the refusal. The guard then depends on a complete listing.
