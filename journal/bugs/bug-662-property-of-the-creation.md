# BUG-662: dropping a level or description of the creation's properties has no effect

**Finder.** An independent tester (a model) of the fixes.

**Symptom.** The drop succeeded, and both values stayed.

**Cause.** Only an alteration stored the value that a property replaces.

**Fix.** A creation stores it too.

**Test.** `TestPropertyOfTheCreationCanBeDropped` failed without the fix.

**Cost.** None.
