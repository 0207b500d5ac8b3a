# BUG-218: Strong reads took two lost chunks for the log's end

**Finder:** an independent tester (a model) of the documented limits.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Readers that could not reach the owner missed every write after two lost chunks: 120 of 120 reads. | With a fresh read index they only probed two keys, and that result counted as fresh again. | Each read index from the bucket also lists the log and reads its stored end. | `TestSeveralLostChunksAreNotTheEndForAFreshReader` |
| A replica that could not reach the owner during a repair kept a lost chunk's rows. Reproduced in a package test. | Only the owner's refusal made it reload. | The leader first changes an attribute of each collection on the log. A replica reloads when it sees that. | `TestReplicaThatMissedTheRefusalDiscardsAChunkThatARepairHasLost` |

**Cost.** One LIST and one or two GETs more for each read index from the bucket, beside the probes. A repair with a loss reloads every replica of its log, and waits while the record of one of its collections is damaged. Not measured.

**Remains.** A replica that reaches neither the owner nor the leader reloads only when it reconnects. Nodes of earlier releases keep both faults.
