# BUG-2406: `status` allowed a rollback after the commit

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** After the documented upgrade from generation 1, `rollback_allowed` stayed true, and `upgrade rollback` restarted nodes for a generation that the cluster had never run.

**Cause.** Any node above the gate's generation made the value true. `segue` is generation 3, and a plain `finalize` stops at 2.

**Fix.** The value is false under a committed gate and during a downgrade. Nodes of generation 3 under a gate committed at 2 may have come from generation 1 or 2, and no record says which.
So `status` names the oldest generation that may start, and `upgrade rollback` needs `--to` or `--build`.

**Test.** `TestNewerNodesAllowNoRollbackAfterACommitOrDuringADowngrade`, `TestRollbackUnderACommittedGateNeedsATarget`.

**Cost.** A rollback from generation 3 to 2 needs `--to 2`.

**Remains.** An independent tester (a model) of the fixes ran `finalize --to 3` and `upgrade cancel` after the commit of generation 2. The gate is then open at generation 2, so `status` allows a rollback again, although generation 1 cannot start. No fix was tried.
