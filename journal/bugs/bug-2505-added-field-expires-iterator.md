# BUG-2505: a search iterator expires when a dynamic key that it reads becomes a field

**Finder.** An independent tester (a model) of the clients.

**Symptom.** `the search iterator has expired` after 50 of 300 rows.

**Cause.** Later pages were parsed for the current schema. Their filter and outputs then had another hash, which is the key of the view.

**Fix.** The token has the catalog state of the first page, and each page is parsed for that (`iterator_catalog.go`). With only a handle, the proxy tries the earlier schemas until the fingerprints match. Removing the filter from the key would mix iterators. The token's extension looks like a view that is out of order, at which 0.6.0 stops.

**Test.** `TestIteratorKeepsTheCatalogAndTheExpiryBoundOfItsFirstPage`.

**Cost.** After such a change, an iterator with only a handle scans up to four times per page.
