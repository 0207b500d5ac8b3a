# BUG-3184: one damaged response stopped every start

**Finder.** An independent tester (a model) of this release's fixes.

**Symptom.** One flipped bit in a probe's GET was stored as the proof of an unsafe store. No node started, and the log nodes exited 288 s later. No release had this bug.

**Cause.** The first fix of [BUG-2024](bug-2024-restarts-accepted-an-unsafe-store.md) stored a stale GET, and without a confirmation.

**Fix.** Only an ignored condition is stored, and only after a second failure.

**Test.** `TestStoreThatHasFailedATestStaysRefusedUntilTheProofIsDeleted`.

**Cost.** A store whose reads are only sometimes stale can still pass after restarts.
