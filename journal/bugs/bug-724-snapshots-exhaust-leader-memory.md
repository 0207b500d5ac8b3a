# BUG-724: snapshots of a large schema ended both coordinators

**Finder.** An independent tester (a model) of the operator's runbook.

**Symptom.** With a schema of 5 MB and 4 GiB per process, both coordinators ran out of memory at about the 55th snapshot.

**Cause.** Each snapshot stores its collection's record in the directory, whose size had no limit. The leader needed about 12 times that size.

**Fix.** The swap that completes a snapshot is refused if all snapshots would exceed 32 MiB. Released nodes read the record from the directory, so it stays there.

**Test.** `TestRecordCopiesOfAllSnapshotsHaveABoundedSize`.

**Cost.** A cluster above the limit keeps its snapshots, and gets no new one until enough are dropped. A repair that lists a recovered snapshot is not refused.
