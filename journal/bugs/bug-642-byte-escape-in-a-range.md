# BUG-642: a byte escape changes the bound of a range

**Finder:** an independent tester (a model) of the fixes. No release has this bug.

**Symptom.** `path < "docs/\xff"` omitted non-Latin paths, and a delete of its complement removed them.

**Cause.** The fix of [BUG-617](bug-617-hexadecimal-escape.md) read the byte as U+00FF everywhere, although its reason holds only for equality.

**Fix.** Orderings and `like` patterns keep the bytes.

**Test:** `TestBackslashesAndByteEscapesMatchTheirOwnRows`. No attempt failed, and nothing remains. The cost was not measured.
