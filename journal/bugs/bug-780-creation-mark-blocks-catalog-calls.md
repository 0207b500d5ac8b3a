# BUG-780: one unwritable collection record blocked every catalog call

**Finder.** A lead of the previous tests, reproduced in the simulation by a developer (a model).

**Symptom.** A creation failed at its last PUT. While the store refused that record, the creation of another collection timed out.

**Cause.** Since [BUG-760](bug-760-purge-of-a-confirmed-restore.md), every call cleared the creation marks of all collections, and so did a background loop while it held the editor's slot.

**Fix.** A call clears only the marks of its own names. The background loop no longer holds the slot.

**Test.** `TestUnclearedCreationMarkBlocksOnlyTheCallsOfItsCollection`.

**Cost.** None.
