# BUG-648: dropping an unset property weakens the consistency level

**Finder.** An independent tester (a model) of the fixes. No release had this bug.

**Symptom.** A collection that was created as Strong became Bounded.

**Cause.** The fix of BUG-615 removed the attribute that also holds the creation's level.

**Fix.** An alteration stores the value that it replaces, and a drop restores that. A value that an earlier release set stays, because that release did not keep the replaced one.

**Test.** `TestDroppedLevelReturnsToThatOfTheCreation` failed without the fix.

**Cost.** One more attribute, which earlier releases ignore.
