# BUG-832: a cancelled repair reported intact logs as damaged

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** `repair --yes` during the leader's handover listed logs as damaged, with `context canceled`.

**Cause.** After its remedies, the leader listed each failed audit as damage without checking that its term still ran.

**Fix.** A cancelled call with remaining entries fails, and the command prints its plan as `outcome unknown`.

**Test.** `TestRepairThatOutlivesItsTermFailsInsteadOfReportingDamage`.

**Cost.** Only the leader's log names the remedies that such a call has applied.
