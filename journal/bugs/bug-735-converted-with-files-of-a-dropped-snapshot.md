# BUG-735: `converted` is reported while the old files of a dropped snapshot remain

**Finder.** An independent tester (a model) of mixed releases.

**Symptom.** A generation 1 snapshot is dropped after its collection's last conversion task. At the first `converted`, the bucket still has 44 version 1
files, for 7 to 9 s. a3fa6a5 has the same fault. No data is at risk.

**Cause.** The garbage collection selects the unreferenced files that may be old once, and again only if a shard or a task has an old file. The release of a snapshot did not count.

**Fix.** During a conversion, the release of a snapshot with an old file discards that selection, and the one in etcd. Snapshots of the new generation do not, so periodic
backups cannot keep a conversion from ending.

**Test.** `TestConversionWaitsForTheOldFilesOfADroppedSnapshot`, with and without a new leader.

**Cost.** Such a drop causes one listing, and delays `converted` by up to one grace period.

## Two races

| Race | Fix | Test |
| --- | --- | --- |
| A leader failed within 0.5 s of the release, and its successor read the earlier selection from etcd. | The selection has the number of snapshot references with old files. A successor that finds fewer discards it. | `TestConversionWaitsForASnapshotThatTheLeaderReleasedJustBeforeItFailed` |
| The swap of `converted_generation` started before the release, or arrived after the drop had returned. | A dropped snapshot with old files prevents the swap. A drop also writes the cluster record, so that a pending swap fails. | `TestConversionWaitsForASnapshotThatIsDroppedDuringItsLastSwap` |

Both were reproduced in the simulation only. The second fix costs one PUT for each drop during a conversion.
