# BUG-643: range iterators of the first protocol share a view

**Finder:** an independent tester (a model) of the fixes. No release has this bug.

**Symptom.** An iterator returned 450 newer row versions, or expired, after another with the same query and radius had started.

**Cause.** The fix of [BUG-203](bug-203-orm-search-iterator-ends-early.md) filled the whole ID with the radius.

**Fix.** The ID has 14 random bits, and half of the radius moved to the offset of the fingerprint.

**Test:** `TestIteratorsWithTheSameRadiusHaveTheirOwnIDs`.

**Remaining.** The protocol returns only 62 usable bits, of which a radius takes 32. Two simultaneous iterators with the same query still share a view once in 16,384 times, or in 65,536
without a radius. One with a radius that has lost its view fails to notice changed rows once in 65,536 times.
