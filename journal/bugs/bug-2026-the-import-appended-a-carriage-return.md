# BUG-2026: the import appended a carriage return

**Finder.** An independent tester (a model) of the clients.

**Symptom.** With the line end CR CR LF, `boots` was stored with a CR.

**Cause.** `encoding/csv` removes one CR.

**Fix.** The import has its own record reader. See [the decision](../protocol/import-ambiguity.md).

**Test.** `TestRecordReaderReturnsEachWrittenValue`, `TestDelimitedTextKeepsItsValuesOrIsRefused`.

**Cost.** None.
