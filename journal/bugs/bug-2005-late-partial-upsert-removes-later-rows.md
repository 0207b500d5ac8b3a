# BUG-2005: a late partial upsert removed the rows of a partition that was created again

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** 41 of 100 acknowledged rows vanished.

**Cause.** `adoptCurrentSettings` took the new epoch, while the patch kept the dropped partition's ID.

**Fix.** The reload requires the same partition ID. See [the design](../log/writes-across-schema-changes.md).

**Test.** `TestWriteContinuesAfterASchemaChangeOnlyWithTheSameMeaning`.

**Cost.** Such a call ends with an unknown outcome.
