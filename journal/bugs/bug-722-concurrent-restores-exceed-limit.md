# BUG-722: concurrent restores passed the limit on collection metadata

**Finder.** An independent tester (a model) of the operator's runbook.

**Symptom.** Twelve concurrent restores of a snapshot with 116 MiB of metadata were all admitted, and both coordinators ran out of memory.

**Cause.** A restore is checked against the listed collections, and then copies its files without the editor's lock. Running restores were not counted.

**Fix.** A restore counts from its check until it returns, also for creations, undrops and alterations. Restores to one name count once, so a repetition is not refused.
[Shared records](bug-301-oversized-directives.md) had already removed the crash for query nodes of this release.

**Test.** `TestRunningRestoresCountTowardsTheLimitOnRecordBytes`.

**Cost.** A call can be refused because of a restore that fails later.
