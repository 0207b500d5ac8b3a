# BUG-2001: a delete in `_default` removed the rows of another partition

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** A delete by filter of 400,000 rows also removed 100 rows of the collection's first named partition, which was created between its pages.

**Cause.** `deleteMatches` compiled its filter once, when it needed no condition on the partition, and kept it after a reload.

**Fix.** A reload compiles the request again, and the delete stops unless the filter is equal. See [the design](../log/writes-across-schema-changes.md).

**Test.** `TestWriteContinuesAfterASchemaChangeOnlyWithTheSameMeaning`.

**Cost.** Such a call ends with an unknown outcome.
