# BUG-3007: with `allow_insert_auto_id`, Node could not insert a row without its key

**Finder.** An independent tester (a model) of the clients.

**Symptom.** Status 1100: the data has 0 values.

**Cause.** The SDK then sends the key's column without values.

**Fix.** An automatic key's column without values counts as absent.

**Test.** `TestInsertWithAnEmptyKeyColumnGetsAutomaticKeys`.

**Cost.** None.
