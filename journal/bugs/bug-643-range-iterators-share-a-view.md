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

## The fingerprint of an iterator with a radius

**Symptom.** The protocol returns only 62 usable bits, of which the radius took 32 and the random ID 14. An iterator that had lost its view overlooked changed rows once in 65,536 times.

**Fix.** The ID is now the low 14 bits of the fingerprint plus a random number below 16, so a later page compares 26 bits: it overlooks a change once in 67 million times. The first page learns the
fingerprint from one search, and repeats that on the same views under the final ID. Iterators over the same rows may share a view.

**Rejected option.** Expiring with the view would need no comparison, but would also end iterators over unchanged rows at each restart.

**Tests:** `TestIteratorWithARadiusDetectsANearbyFingerprint`, `TestIteratorWithARadiusStartsUnderSteadyWrites`. `TestIteratorsWithTheSameRadiusHaveTheirOwnIDs` now gives each iterator other rows.

**Cost.** The first page of such an iterator takes two exact searches; not timed.

**Limit.** No handle excludes every collision, because a collection has more states than the 30 bits beside a radius can tell apart. Other iterators compare 32 bits or more.
