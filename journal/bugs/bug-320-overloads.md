# BUG-320: nine suspected overloads and limits

**Finders.** Independent testers (models) of the journal and of storage, by reading. None had a case.

## Fixed

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| One lagging shard refused every collection of its log. | The leader marked the log. | It marks the collection's route. | `TestLaggingShardRefusesOnlyTheWritesOfItsCollection` |
| A write overload refused small writes. | A proxy shed writes of any size. | Small ones are exempt, and [overtake a burst](bug-320-write-window.md). | `TestWriteOverloadUsesTheLogAndStallsNoSmallWrite` |
| An assignment above 1.5 MiB blocked every permit. | etcd refused the value, which counts as an outage. | The value omits the shards that do not fit. A successor takes them from the reports. | `TestEtcdAcceptsTheAssignmentOf100000Shards` |
| One replica's corrupting disk failed every compaction. | Its checksum error counted as damage of the output in the bucket. | Another replica's verification overrules it. | `TestOutputIsCommittedAlthoughTheDiskOfOneReplicaCorruptsIt` |
| A merge could exceed Parquet's 2 GiB page. | Segments were cut by the average row, and sorting by list can put the large rows together. | A segment also ends at 1 GiB of variable-width values. | `TestSegmentIsCutBeforeItsValuesExceedThePageLimit`, with a limit of 1,000 bytes |

Each test failed without its fix. None of the five was reproduced on a cluster.

**Costs.** A log still refuses every collection while a proxy of the first release runs, because that ignores the route.
For an omitted shard, a new leader does not know the replica of a stopped node, and places another. A shard whose only replica
corrupts files still commits no compaction. The check of each row's size was not timed.

## Not fixed

| Item | State |
| --- | --- |
| Reloads after a lost machine fail searches. | [BUG-602](bug-602-group-without-a-serving-node.md) was one cause. Concurrent loads still have no limit. The fault run was not repeated. |
| A new codebook fails searches. | Reproduced and [fixed](../search/two-codebooks.md) later. |
| `shop` collapses. | Reproduced: see [BUG-319](bug-319-saturated-host.md). |
| A permit overloads the remaining replica. The duplicate of a paused node starts. | See [their own file](bug-320-permit-and-duplicate.md). |
