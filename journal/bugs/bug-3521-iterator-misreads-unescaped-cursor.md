# BUG-3521: an iterator omitted rows, or never ended, if its keys had backslashes

**Finder.** An independent tester (a model) of the clients and connectors. 0.7.0 has it too.

**Symptom.** With keys such as `scans\170100.pdf`, a query iterator returned 10 of 100 rows. With `docs\report00.pdf` it repeated its first page. A quote or a final backslash gave an error, after which Node started again.

**Cause.** Each SDK puts the last key between quotes without escaping it. So do the first search iterators of pymilvus and Java with the keys that they exclude.

**Fix.** The proxy [reads those keys as they are spelled](../protocol/iterator-cursors.md), and refuses a page that has two meanings.

**Tests.** `TestQueryIteratorContinuesAfterAnUnescapedKey`, `TestQueryIteratorContinuesAfterADeletedKeyOrFails`, `TestApplicationKeyBoundKeepsItsEscapes`, `TestKeyExclusionOfASearchIteratorIsVerbatim`, and `node_string_keys_are_not_escaped` in `test/knownbugs`.

**Cost.** A page whose possible cursor has a quote or a backslash needs one more Strong read by key, and a second read if that row is absent. Other pages, and integer keys, need none.

**The rest (0.9.0).** A deleted cursor could still be misread or refused, and one stored key could make another client's valid filter fail. For pymilvus and Java, the session timestamp now locates the cursor exactly, without those reads.
A Node query without a limit is read as written. The tests are `TestSessionTimestampLocatesTheCursorAlsoAfterItsRowIsDeleted`, `TestStoredKeyDoesNotAffectTheOwnFilterOfAnIterator` and `TestNodeQueryWithoutALimitHasNoCursor`.

**Open.** The requests of Node and Go [have no further information](../protocol/iterator-cursors.md#the-filters-length-in-the-session-timestamp-090).
`TestKnownBugStoredKeyThatSpellsAFilterRefusesANodeQuery`, `TestKnownBugEscapedBoundOfNodeIsReadAsAStoredKey` and `TestKnownBugDeletedCursorOfNodeIsReadWithItsEscapes` are expected failures.
