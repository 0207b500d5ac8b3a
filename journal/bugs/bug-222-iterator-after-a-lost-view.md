# BUG-222: a search iterator accepts another view too easily

**Finder:** a model that read the journal. No script shows it on a cluster.

**Symptom.** After a lost view, later pages could have newer output values than the first. On a node with other SIMD instructions, rounding could move a row across the cursor. A package
test reproduces the first: an upsert that keeps the vector keeps the fingerprint. The second was not reproduced.

**Cause.** The fingerprint covered only keys and vectors.

**Fix.** A second fingerprint in the token covers the output fields and the node's SIMD level. If it differs, the view is [restored](bug-404-search-iterator-expires.md), or the iterator expires.
The first fingerprint is unchanged, because released nodes compute it too.

The Go SDK and the first iterator protocol return only one fingerprint, which is now the sum of both. For a reserved range of IDs, the query nodes compute that sum, so a proxy of a3fa6a5 can
continue such an iterator. With a radius, which occupies the ID, the proxy computes it.

**Rejected option.** Always computing the sum in the proxy would make these iterators expire in each rolling restart of the proxies.

**Tests:** `TestOutputFingerprintRevealsARowThatKeptItsVector`, `TestPageFromAnotherViewIsRestoredOrRefused`, `TestFullFingerprintRevealsARowThatKeptItsVector`,
`TestIteratorWithOnlyAHandleDetectsOtherOutputValues`.

**Cost.** The first page also reads the output fields of every matching row; not measured. An iterator with one fingerprint expires if its query node is rolled back to a3fa6a5, also on unchanged rows.

**Remaining.** An iterator that began on a proxy or query node of a3fa6a5 has only the first fingerprint. With a radius, the sum has [only 16 bits](bug-643-range-iterators-share-a-view.md).
