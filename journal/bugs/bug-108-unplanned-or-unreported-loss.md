# BUG-108: A repair lost data that its plan did not name, or did not report the loss

**Finder:** an independent tester (a model) of the operator tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The plan said "saves every row", and `--yes` also discarded a chunk or a snapshot. | `--yes` applied whatever it found after the first remedies. | It computes the plan first. Any other remedy with a loss is reported as remaining. A log owner gets a digest of the planned losses as gRPC metadata, and refuses others. |
| A complete snapshot from before a split was released as partial. | It was compared with the current shards. | The shards that hold it must cover the hash space. Their ranges follow from the shard IDs and the segments. If they are ambiguous, the files are kept. |
| After a leader's crash, `--yes` printed "no object is damaged" and hid a loss. | The applying call was retried, and an error discarded the applied remedies. | That call is sent once. If it fails, `seguectl` prints the plan as "outcome unknown". A failed remedy or audit is one entry of the result. |

**Rejected.** A plan field in the requests, which the previous release refuses. `Segment.Range` as a shard's range: children inherit their parent's segments.

**Tests.** `TestRepairAppliesNoLossThatItsPlanLacks`, `TestRepairReplacesNoChunkThatItsPlanCouldNotExamine`, `TestOwnerReplacesNoChunkThatThePlanLacks`,
`TestUnlistedSnapshotFromBeforeASplitIsRecovered`, `TestRecoveredShardIsRightOrUnknown`, `TestFailedRemedyHidesNoAppliedOne`, `TestInterruptedRepairFailsAndPrintsItsPlan`.

The original scripts for the hidden loss, for BUG-407 and for the skipped checksums of BUG-216 now end early, because a query node uploads the file. Each also passed with the caches wiped first.

**Cost.** `--yes` audits the records several times, and damage that hides other damage needs a second run. Not measured.

**Later.** `--yes` also repaired an object that was lost after an earlier command's plan. [BUG-2841](bug-2841-limits-of-the-operators-commands.md#the-preview-of-a-repair) binds it to that plan.
