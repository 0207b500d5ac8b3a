# BUG-643: range iterators of the first protocol share a view

**Finder:** an independent tester (a model) of the fixes. No release has this bug.

**Symptom.** An iterator returned 450 newer row versions, or expired, after another with the same query and radius had started.

**Cause.** The fix of [BUG-203](bug-203-orm-search-iterator-ends-early.md) filled the whole ID with the radius.

**First fix.** The ID got 14 random bits, and half of the radius moved to the offset of the fingerprint. Two equal iterators then still shared a view once in 16,384 times, or in 65,536
without a radius.

**Fix.** A query node keeps the view that it has under an ID, and tells a first page with other rows that the ID is in use. The proxy then draws another. Only after 16 IDs in use does the
new iterator replace a view, whose owner then expires by its [full fingerprint](bug-222-iterator-after-a-lost-view.md). Refusing the new iterator instead would limit the rate of equal iterators, since none reports its end.

**Tests:** `TestFirstPageKeepsTheViewOfAnotherIteratorWithItsID`, `TestFirstPageDrawsAnotherIDIfItsOwnIsInUse`, `TestFirstPageReplacesAViewIfItFindsNoFreeID`.
`TestFirstPageIgnoresAnEarlierViewWithItsID` expected the replacement, and now expects each iterator's own rows.

**Cost.** An ID in use costs another search. A query node of a3fa6a5 reports no such ID, so the proxy then draws all 30 bits, and that iterator can [end early](bug-203-orm-search-iterator-ends-early.md) as in that release.

**Remaining.** The protocol returns only 62 usable bits, of which a radius takes 32 and the ID 14. An iterator with a radius that has lost its view therefore fails to notice changed rows once
in 65,536 times (`TestKnownBugIteratorWithARadiusDetectsEveryOtherFingerprint`).
