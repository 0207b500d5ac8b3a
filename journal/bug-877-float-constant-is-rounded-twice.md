# BUG-877: the constant 7.038531e-26 misses a Float row that REST wrote with it

**Finder.** An independent tester (a model) gave the lead, and a developer (a model) examined it.

**Symptom.** On a standalone node, `ratio == 7.038531e-26` returned no row after a REST upsert of that value.

**Cause.** REST rounds the text to float32. A filter rounds it to float64 first, which gives the midpoint of two float32 values. A scan of all positive finite float32 values found no other whose shortest text is affected. Longer texts near a midpoint can be.

**Failed attempt.** Rounding the constant's shortest text to float32 matched that row, but lost the row of a client that converts a float64, as Python does. The same text stands for two stored values, and the filter cannot know the writer. The change was reverted.

**Test.** `TestKnownBugFloatConstantIsRoundedTwice`, an expected failure.

**Cost.** None.
