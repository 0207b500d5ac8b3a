# BUG-106: A shard advanced past logged writes without a flush

**Finder:** an independent tester (a model) of storage.

**Symptom.** After a log owner had read an outdated directory, or after a manifest was restored from a shadow that lacked the last flush,
40 acknowledged inserts and 3 deletes vanished. In the second case the replicas also refused the restored manifest until a restart.

**Cause.** The owner removed flushed and unlisted sections from its usage table, and kept no trace of them. For a lower flush sequence, or a collection that was
listed again, it reported no unflushed rows. The leader then raised the flush sequence without a flush.

**Fix.** The table remembers where the removed sections of each range end, and a report starts no earlier. Coordinators of every release flush a shard whose
report starts above its flush sequence. A replica whose flush sequence decreases loads its shard again.

**Rejected.** Removing the replica's check of the flush sequence: in a design review, a Strong count then returned 0 of 40 rows.

**Tests.** `TestReportOfAShardStartsAfterItsPrunedSections`, `TestReplicaReplaysTheLogAfterItsFlushSequenceDecreases`.

**Cost.** One map entry for each purged collection, until the owner's term ends. Not measured.

**Remains.** Log owners of earlier releases keep the fault.
