# BUG-812: a burst of writes passed the owner's memory limit

**Finder.** An independent tester (a model) of the core.

**Symptom.** 32 concurrent upserts of 12 MB ended stream nodes of 1 GiB in their next flush: in 3 of 3 runs with a slow bucket, and in 1 of 3 without a fault. No row was lost. a3fa6a5 has it too.

**Cause.** The limit counted a record only after its chunk's PUT. Until then, each log admitted 192 MiB on any node.

**Fix.** The limit counts a record from its admission.

**Test.** `TestQueuedRecordsCountTowardTheOwnersMemoryLimit`.

**Cost.** A burst above the limit is refused. A write of that burst that spans logs can get an unknown outcome.
