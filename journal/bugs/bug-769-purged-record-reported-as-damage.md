# BUG-769: a new leader reported a purged collection's record as damaged

**Finder.** `verify --heavy --seed 9143`, on 5bf0f98.

**Symptom.** The leader was paused 2 s after a purge. The first status of its successor listed that collection's record as missing.

**Cause.** A claim excused the absence of an optional record at its read, but not at its swap. A late DELETE can arrive between the two. The run's logs fit that order, but do not show the requests.

**Fix.** The swap excuses it too.

**Test.** `TestDeletionOfARecordDuringItsClaimIsDamageUnlessItWasPurged`.

**Cost.** None.
