# BUG-760: a confirmed restore was purged as an interrupted creation

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** A restore timed out after its directory entry, and its repetition got `ALREADY_EXISTS`. After the loss of the directory and its shadow, the next leader purged all 100 rows, in 2 of 2 runs.

**Cause.** Only the first call cleared the mark of BUG-409's fix, once, and under its client's deadline.

**Fix.** The leader clears the marks of all named collections before each catalog call, and every 2 s.

**Test.** `TestServedCollectionOfAFailedCreationIsNotPurgedAfterTheLossOfItsName`.

**Cost.** One pass over the directory in memory for each catalog call; not measured.
