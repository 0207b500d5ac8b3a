# BUG-804: a foreign object below `logs/` stopped a takeover or trimming

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** With `logs/0/chunk.bak`, writes failed after the owner's next restart. With a copy named after a sequence, no chunk was deleted and the upgrade did not finish, without a blocker. a3fa6a5 has it too.

**Cause.** Two listings returned the error of parsing such a key. A failed trim was only logged.

**Fix.** Every listing of chunks uses `Catalog.ListChunks`, which skips other keys. A trim that has failed twice is a blocker.

**Tests.** `TestForeignObjectsStopNeitherATakeoverNorATrim`, `TestRepeatedFailureOfATrimIsABlocker`.

**Cost.** None.
