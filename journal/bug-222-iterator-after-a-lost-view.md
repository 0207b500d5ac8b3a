# BUG-222: a search iterator accepts another view too easily

**Finder:** a model that read the journal. No script shows it on a cluster.

**Symptom.** After a lost view, later pages could have newer output values than the first. On a node with other SIMD instructions, rounding could move a row across the cursor. A package
test reproduces the first: an upsert that keeps the vector keeps the fingerprint. The second was not reproduced.

**Cause.** The fingerprint covered only keys and vectors.

**Fix.** A second fingerprint in the token covers the output fields and the node's SIMD level. If it differs, the view is [restored](bug-404-search-iterator-expires.md), or the iterator expires.
The first fingerprint is unchanged, because released nodes compute it too.

**Failed attempts:** none.

**Tests:** `TestOutputFingerprintRevealsARowThatKeptItsVector`, `TestPageFromAnotherViewIsRestoredOrRefused`.

**Cost.** The first page also reads the output fields of every matching row; not measured.

**Remaining.** The Go SDK and the first iterator protocol carry only the first fingerprint (`TestKnownBugIteratorOfTheGoSDKDetectsOtherOutputValues`).
