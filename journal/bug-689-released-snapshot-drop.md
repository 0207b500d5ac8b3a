# BUG-689: a snapshot that fe14de3 has dropped can be reported as damage

**Finder.** An independent tester (a model) of the operator's tools, by reading.

**Symptom.** If a later release becomes the leader between a drop and the next garbage collection pass of fe14de3, it reports the snapshot's
references as damage and keeps its files. This was reproduced in the simulation, and not with the released binary.

**Cause.** fe14de3 removes the directory entry first and the manifests' references later, and stores no mark of the drop.

**Not fixed.** References without an entry are also what an outdated directory leaves of a snapshot that nobody has dropped. Releasing them
would then delete a backup. The message now names an interrupted drop as a cause. `seguectl repair` lists the snapshot as `recovered-ID`, and
`snapshot drop` removes it.

**Test.** `TestKnownBugSnapshotDroppedByTheFirstReleaseIsReportedAsDamage`.
