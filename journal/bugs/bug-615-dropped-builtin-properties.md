# BUG-615: a dropped level or description stayed in effect

**Finder.** An independent tester (a model) of the clients.

**Symptom and cause.** Dropping `consistency_level` or `collection.description` succeeded and changed nothing, because both are stored under their own keys.

**Fix.** The drop removes those keys, which leaves the level Bounded and no description.

**Test.** `TestDroppedDescriptionAndLevelReturnToTheirDefaults`, which fails without the fix. The case and its control pass.

That first fix caused BUG-648: a drop now restores the replaced value.
