# BUG-3002: a search iterator repeats rows after its metric has changed

**Finder.** An independent tester (a model) of the clients.

**Symptom.** After the index was created again with IP, an iterator continued with its L2 cursor.

**Cause.** Each page took the metric of the current index.

**Fix.** The token has the first page's metric, as in [BUG-2505](bug-2505-added-field-expires-iterator.md). A request that names its metric was already refused.

**Test.** `TestIteratorKeepsTheCatalogAndTheExpiryBoundOfItsFirstPage`.

**Cost.** None.
