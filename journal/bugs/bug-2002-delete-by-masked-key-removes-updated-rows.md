# BUG-2002: a delete by a dynamic key removed rows that no longer matched

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** While `tier == 'trial'` ran, `tier` became a field and 100 rows got `paid` in it. They were deleted.

**Cause.** The later pages still compared the dynamic key.

**Fix.** That of BUG-2001. See [the design](../log/writes-across-schema-changes.md).

**Test.** `TestWriteContinuesAfterASchemaChangeOnlyWithTheSameMeaning`.

**Cost.** Such a call ends with an unknown outcome.
