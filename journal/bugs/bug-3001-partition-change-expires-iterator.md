# BUG-3001: creating or loading a partition ends a search iterator

**Finder.** An independent tester (a model) of the clients.

**Symptom.** pymilvus got an expiry, and Node ended early without an error.

**Cause.** The filter that selects the loaded partitions is part of the view's key, and was built again for each page.

**Fix.** As in [BUG-2505](bug-2505-added-field-expires-iterator.md): the token has the released partitions of the first page. Moving that filter out of the key was rejected, because a proxy of 0.6.0 would then miss every such view. An iterator of the first protocol has no token, and still gets the error after a load or a release.

**Test.** `TestIteratorKeepsTheCatalogAndTheExpiryBoundOfItsFirstPage`.

**Cost.** Up to 4 bytes of the token per released partition.
