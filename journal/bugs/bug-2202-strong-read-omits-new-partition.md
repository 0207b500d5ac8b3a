# BUG-2202: a strong read omitted a new partition

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** A proxy without routing omitted the acknowledged rows of a new partition, if another partition was released.

**Cause.** It filtered by the list of loaded partitions that it knew, and a creation does not raise the epoch.

**Fix.** The filter excludes the released partitions that still exist. Once those are dropped, reads have no filter.

**Tests.** `TestReadOfAllPartitionsExcludesOnlyTheReleasedOnesThatExist`.
