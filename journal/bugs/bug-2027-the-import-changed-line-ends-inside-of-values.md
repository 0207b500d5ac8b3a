# BUG-2027: the import changed line ends inside of values

**Finder.** An independent tester (a model) of the clients.

**Symptom.** A quoted CRLF was stored as LF.

**Cause.** `encoding/csv` converts line ends inside of quotes too.

**Fix.** The import's record reader changes nothing there. See [the decision](../protocol/import-ambiguity.md).

**Test.** `TestRecordReaderReturnsEachWrittenValue`.

**Cost.** None.
