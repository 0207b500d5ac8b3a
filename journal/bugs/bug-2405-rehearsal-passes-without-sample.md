# BUG-2405: after a leader change, a rehearsal passed without a sample

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** `finalize` printed a sample of 0 MiB, and committed a cluster that the previous leader's rehearsal had refused.

**Cause.** A rehearsal skipped each collection that had not passed its audit. A new leader has audited none, and a damaged collection was skipped too.

**Fix.** It waits up to 5 minutes for the audits, and fails if a collection is damaged before or during it.
A check in `seguectl` for a comparison of each collection was rejected: from generation 2 to 3 nothing converts, so an empty result is right.

**Test.** `TestRehearsalOfANewLeaderWaitsForTheAuditOfEachCollection`, `TestRehearsalFailsForADamagedCollection`.

**Cost.** With a damaged collection, `finalize` needs a repair or `--skip-rehearsal`.
