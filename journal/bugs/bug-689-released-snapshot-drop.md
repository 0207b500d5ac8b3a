# BUG-689: a snapshot that fe14de3 has dropped can be reported as damage

**Finder.** An independent tester (a model) of the operator's tools, by reading.

**Symptom.** If a later release becomes the leader between a drop and the next garbage collection pass of fe14de3, it reports the snapshot's
references as damage and keeps its files. This was reproduced in the simulation, and not with the released binary.

**Cause.** fe14de3 removes the directory entry first and the manifests' references later, and stores no mark of the drop.

**Not fixed.** References without an entry are also what an outdated directory leaves of a snapshot that nobody has dropped. Releasing them
would then delete a backup. The message now names an interrupted drop as a cause. `seguectl repair` lists the snapshot as `recovered-ID`, and
`snapshot drop` removes it.

**Why no mark helps.** Take two histories under one leader of fe14de3. In the first, a snapshot is created and dropped, in three swaps of the directory. In the second, three other swaps leave the same
contents, a snapshot is created, and the directory is rolled back to before that. The manifests record no revision of the directory, and fe14de3 stores no shadow, so the buckets have the same records.
A later release can only treat both alike, and it keeps the backup.

A standby of a later release that polls the directory cannot decide either. It sees the entry, and then a higher revision without it. A drop produces that, and so does a rollback to before the creation,
followed by a few swaps, because fe14de3 continues from whatever version it reads.

**A failed attempt.** Garbage collection released the references without an entry, as fe14de3 does. The false damage ended, and an outdated directory then lost its snapshot without a report:
`TestSnapshotThatAnOldDirectoryLacksKeepsItsFilesAndIsRecovered` failed.

**Test.** `TestKnownBugSnapshotDroppedByTheFirstReleaseIsReportedAsDamage`.
