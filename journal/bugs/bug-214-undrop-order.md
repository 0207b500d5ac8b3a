# BUG-214: `undrop` restored an older collection of that name

**Finder.** Independent testers (models) of the operator's tools and of histories.

**Symptom.** After an interrupted drop, `undrop NAME` restored that collection instead of a later one.

**Cause.** A drop without a stored time sorted last. Any later drop of the free name also gave it the current time, which made it the latest for good.

**Fix.** `undrop` needs `--id` if one of several candidates has no time. A repeated drop stores the time only if every other drop of the name precedes that collection's creation.

**Tests.** `TestLatestDropIsNotGuessedIfADropTimeIsUnknown` and `TestRepeatedDropStoresTheTimeOfOnlyTheLatestDropOfItsName`; both fail without the fix. The case and its control pass.

**Cost.** An interrupted drop that another one has followed is never purged automatically. No attempt failed, and nothing remains.
