# BUG-877: the constant 7.038531e-26 misses a Float row that REST wrote with it

**Finder.** An independent tester (a model) gave the lead, and a developer (a model) examined it.

**Symptom.** On a standalone node, `ratio == 7.038531e-26` returned no row after a REST upsert of that value.

**Cause.** REST rounds the text to float32. A filter rounds it to float64 first, which gives the midpoint of two float32 values. A scan of all positive finite float32 values found no other whose shortest text is affected. Longer texts near a midpoint can be.

**Failed attempt.** Rounding the constant's shortest text to float32 matched that row, but lost the row of a client that converts a float64, as Python does. The same text stands for two stored values, and the filter cannot know the writer. The change was reverted.

**Fix.** If the direct rounding of a constant's text differs from its rounding through float64, the constant equals both values: in `==`, `in`, orderings,
`array_contains*` and the equality of whole arrays. The proxy expands it while parsing, so query nodes need no change. Integers above 2^53 have the same fault.

**Rejected.** Treating every float64 midpoint so needs no text, but `ratio == 16777217.0` would then match 16777218, which no writer stores for it.

**Tests.** `TestFloatConstantEqualsTheValueOfEachWriter` and `TestExactMidpointEqualsOnlyItsEvenNeighbor`.

**Cost.** One more conversion to text and back for each float constant of a `FLOAT` field. An array constant with more than 8 such elements is refused.
