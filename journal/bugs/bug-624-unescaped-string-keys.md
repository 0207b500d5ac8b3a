# BUG-624: the SDKs do not escape string keys

**Finder:** an independent tester (a model) of the clients.

**Symptom.** A delete of the key `reports\new` was acknowledged, and its row stayed. Node's query iterator restarted after the key `o'brien`.

**Cause.** The SDKs put raw keys between quotes, so the filter names another key, or is invalid.

**Fix.** If a list of keys has a backslash, the proxy also reads its keys verbatim. If such a row exists and the filter would miss it, the delete or query is refused.

**Test:** `TestUnescapedKeyOfAnExistingRowIsRefused`.

**Cost.** Such a request needs one more Strong read; not measured. A correctly escaped key needs a template if its spelling is also a key.

**Remaining.** The server cannot detect a key whose quotes form another valid list: pymilvus's captured deletes of `["a','b"]` and `["a", "b"]` are the same 20 bytes. Node's query iterator ignores
the refusal of a page, and [starts again](bug-221-node-iterators.md). [BUG-3521](bug-3521-iterator-misreads-unescaped-cursor.md) corrects the cursors of iterators.
