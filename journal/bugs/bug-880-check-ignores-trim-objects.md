# BUG-880: `check` ignored corrupt objects under `trim/ends/` and `trim/deletions/`

**Finder.** An independent tester (a model) gave the lead, and a developer (a model) examined it.

**Symptom.** With two corrupt span counters and a corrupt deletion intent, `check` printed no warning.

**Cause.** It listed neither prefix, and their readers treat a corrupt object as empty.

**Fix.** It verifies both, and warns as it does for a shadow.

**Test.** `TestCheckBucketWarnsOfACorruptSpanCounterOrDeletionIntent`, which fails without the fix.

**Cost.** Two listings per check, and one GET per listed object.

**Lead that does not reproduce through S3.** With a corrupt intent written directly into the emulator's directory, without its extended attributes, a garbage collection pass waited in `ReadDeletionIntents` and `repair --yes` timed out. Four corrupt intents were then written through S3 (arbitrary bytes, empty, a record of another kind, and that record truncated), once beside an intact collection and once with the damage of BUG-878. `repair --yes` succeeded in 0.6 and 6.4 s, and garbage collection deleted all four each time.
