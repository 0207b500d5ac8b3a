# BUG-3181: a restore adopted the leftovers of another cluster

**Finder.** An independent tester (a model) of the operator's tools, by reading.

**Symptom.** A bucket with only the `access` object or the `trim/` prefix of an earlier cluster counted as empty. Shown in a package test.

**Cause.** The check knew only the required objects.

**Fix.** It also refuses `access`, `auto-id`, `name-history`, `call-history` and `trim/`.

**Test.** `TestRestoreRefusesTheLeftoversOfAnotherCluster`.

**Cost.** Five listings.
