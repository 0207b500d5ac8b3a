# BUG-620: the logs stayed with a dead node beside a drained one

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** After `node drain stream-1`, a crash of stream-2 stopped all writes, although stream-1 still ran.

**Cause.** A node with a permit was never a candidate for a log.

**Fix.** While no log node is available, those with an operator's permit that have not received SIGTERM own the logs. They keep their
permits.

**Test.** `TestDrainedLogNodeOwnsTheLogsWhileNoOtherRuns`.
