# BUG-3700: dropping one of its partitions ended a search iterator

**Finder.** An independent tester (a model) of the clients. 0.7.0 has it too.

**Symptom.** An iterator named two partitions, and one was dropped and created again. pymilvus got an expiry, and Node returned 20 of the other partition's 200 rows without an error.

**Cause.** The view's key has the IDs of the named partitions, and each page resolved the names again. After a drop alone, that failed before the proxy knew that the request was a page.

**Fix.** As in [BUG-2505](bug-2505-added-field-expires-iterator.md), the token has those IDs of the first page. The iterator returns the rows of its first page, as one without partition names does.
The IDs follow the views behind a marker at which earlier proxies stop. Appending them to the settings would make 0.7.0 and 0.8.0 take them for released partitions.

**Limits.** An iterator of the first protocol has no token, and its SDKs raise the error. A proxy up to 0.8.0 ignores the IDs, and omits them from the token that it returns.

**Tests.** `TestIteratorKeepsTheCatalogAndTheExpiryBoundOfItsFirstPage` and `TestTokenKeepsItsSettingsAfterItsViewsAndBeforeItsLastKey`.

**Cost.** The token has 4 more bytes, and up to 4 for each named partition. Other searches do no more work.
