# BUG-3122: a cached copy that could not be opened counted as absent

**Finder.** An independent tester (a model) of 0.6.0, as a lead from reading. A unit test confirmed it.

**Symptom.** A query node with the last copy of a lost file, and without a free descriptor or a lease for it, answered that no copy exists. `repair` then removes the file's rows.

**Cause.** After any failure to open its copy, the cache downloaded the object, and returned that download's error.

**Fix.** The cache reports the file as absent or corrupt only if its own copy is. Otherwise the repair waits, and names the error.

**Tests.** `TestCopyThatCannotBeOpenedIsNotReportedAsAbsent`.

**Cost.** A copy that stays unreadable blocks the repair until it is deleted or its node stops.
