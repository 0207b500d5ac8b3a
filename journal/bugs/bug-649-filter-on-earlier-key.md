# BUG-649: compound filters on an earlier primary key are refused

**Finder.** An independent tester (a model) of the fixes. No release had this bug.

**Symptom.** `id in [7] and size in [1]` got status 109.

**Cause.** The fix of BUG-119 compared only the start and the last character.

**Fix.** Only one plain list is refused. That refusal has no expiry, because an SDK's cache has none.

**Test.** `TestOnlyAPlainListOfAnEarlierKeyIsRefused` failed without the fix.

**Cost.** None.
