# BUG-506: a heavy seed failed on liveness

**Finder.** A run of `verify --heavy --secure --seed 253570635`, with race-built servers at a load average of 330.

**Symptom.** A `liveness` violation. Its history was not available, so the seed was run again, before `flush-stall` changed its faults. The host had 32 cores and other load.

| Servers | Cores | Result |
| --- | --- | --- |
| Normal | All | Passed. The longest recovery took 6.7 s, of 45 s allowed. |
| Race-built | All | Passed. The longest recovery took 22 s. |
| Race-built | 3, shared | No recovery within 45 s of the first faults. Over 40% of the requests timed out or were refused for overload. |
| Normal | 3, shared | No recovery within 45 s in the conversion stage. One collection refused every write because of compaction debt. |

**Cause.** With race-built servers, most probably a lack of CPU time: the load is open loop, and a recovery needs nine consecutive successful requests.

In the last run, tasks started strictly in the order of their triggers. In 57 s, the other collections committed 402 merges of runs, 345 of them with at most five
inputs, and no merge for dead rows was committed. The planned merge for dead rows includes all runs of its shard, so that shard had no task of higher priority.

**Fix.** A shard at twice a trigger's threshold precedes the others, and an overloaded one comes first. The seed's limits are unchanged.

**Rejected guess.** The training of a codebook pauses compaction, but the log shows none for that collection in that time, and it merged tombstones meanwhile.

**Test.** `TestMergesOfTinyRunsDoNotStarveAShardWithManyDeadRows`. It fails without the fix.

**Cost.** While slots are scarce, other shards' manual compactions and reassignments wait for such a shard. Not measured.

**Remaining.** Tombstone merges still wait while merges of runs occupy every slot. That refuses no write.

**Seed 13.** It seemed to fail more requests than on a3fa6a5. In simultaneous runs, 17.9% failed on the current servers and 17.7% on those of a3fa6a5. In both, nearly nine in ten
failures were refused or broken connections.
