# BUG-3460: after a cancelled `finalize --to 3`, `status` allowed a rollback to generation 1

**Finder.** An independent tester (a model) of the fix of BUG-2406.

**Symptom.** `upgrade rollback` restarted five nodes and failed. `upgrade cancel` printed `Rollback is possible`.

**Cause.** A cancellation leaves the gate open at generation 2, and the checks looked only for the state committed.

**Fix.** They look at the generation. From generation 2 on, a rollback with a restart command needs `--to` or `--build`, also while the gate is pending.

**Test.** `TestCancelledFinalizationOfGeneration3AllowsNoRollback`, `TestRollbackGenerationIsThatOfThePreviousReleaseOrRefused`, `TestCancelledFinalizationNamesTheOldestGenerationThatMayStart`.

**Cost.** None.
