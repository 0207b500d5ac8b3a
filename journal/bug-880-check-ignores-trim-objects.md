# BUG-880: `check` ignored corrupt objects under `trim/ends/` and `trim/deletions/`

**Finder.** An independent tester (a model) gave the lead, and a developer (a model) examined it.

**Symptom.** With two corrupt span counters and a corrupt deletion intent, `check` printed no warning.

**Cause.** It listed neither prefix, and their readers treat a corrupt object as empty.

**Fix.** It verifies both, and warns as it does for a shadow.

**Test.** `TestCheckBucketWarnsOfACorruptSpanCounterOrDeletionIntent`, which fails without the fix.

**Cost.** Two listings per check, and one GET per listed object.

**Open lead.** With these objects written directly into the emulator's directory, and the damage of BUG-878 as well, the verification after `repair --yes` timed out twice, after 15 and 45 s. The intent alone causes that: a garbage collection pass waits in `ReadDeletionIntents`. That file lacked the extended attributes of the emulator, so the harness may be the cause.
