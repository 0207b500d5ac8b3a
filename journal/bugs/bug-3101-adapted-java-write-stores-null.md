# BUG-3101: an adapted Java write stored null in an added field

**Finder.** An independent tester (a model) of the fixes.

**Symptom.** A client added two fields in turn, and upserted one row after each. The second value was lost. No release had this.

**Cause.** The first fix of BUG-2504 took the second upsert for the rebuilt first one, and accepted it. Without a dynamic field, the SDK had discarded the value of the field that it did not know.

**Fix.** A request is adapted only if the collection has a dynamic field, or if it is from Node, which refuses an unknown field itself.

**Test.** `TestOutdatedPutOfJavaWithoutADynamicFieldIsAlwaysRefused`.

**Cost.** Without a dynamic field, two fields in quick succession can still fail a Java write with status 109.
