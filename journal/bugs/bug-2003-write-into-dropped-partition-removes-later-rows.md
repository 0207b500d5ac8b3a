# BUG-2003: a slow write into a dropped partition removed later rows

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** One part of an upsert was delayed past the drop of its partition, and past another client's upsert of its keys. 41 of that client's 100 rows vanished.

**Cause.** A logged part exempted the others from the schema epoch, so the late part was logged with the dropped partition's ID.

**Fix.** The exemption is deleted. A refused part continues only if its partition has the same ID. See [the design](../log/writes-across-schema-changes.md).

**Test.** `TestWriteOfAnEarlierSchemaEpochContinuesOnlyWithTheSameMeaning` and `TestWriteContinuesAfterASchemaChangeOnlyWithTheSameMeaning`.

**Cost.** Such a call ends with an unknown outcome.
