# BUG-2004: a late delete by keys in `_default` removed rows of another partition

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** 55 of 100 acknowledged rows of the first named partition vanished.

**Cause.** Without a partition field, the delete was a blind one of keys. The exemption of BUG-2003 logged its late part after that field was added.

**Fix.** It stops, since it now compiles to another filter. See [the design](../log/writes-across-schema-changes.md).

**Test.** `TestWriteOfAnEarlierSchemaEpochContinuesOnlyWithTheSameMeaning` and `TestWriteContinuesAfterASchemaChangeOnlyWithTheSameMeaning`.

**Cost.** Such a call ends with an unknown outcome.
