# BUG-3762: `repair --yes` applied a loss that no printed plan had

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** A log had lost a chunk while its node was down, so each plan had only a failed audit. The node returned during `--yes`, which discarded 100 of 500 rows and exited with 0.

**Cause.** `seguectl` compared its own audit with the printed plan, and then asked the leader to apply whatever the leader's next audit found. The same held for any object that was lost, or first became readable, between the two.

**Fix.** The applying request has the losses of the plan that `seguectl` has checked. The leader applies no other one, in a log, a collection or the directory. It reports the others as remaining, so the command prints them and fails.

| Rejected | Why |
| --- | --- |
| `seguectl` refuses a plan with a failed audit | One unreachable log would block every other remedy, and the interval would remain. |
| The leader compares only its first audit | The catalog is audited again before its remedies. |
| Send the field, and repeat the call without it after a refusal | An applying call must not be repeated. Instead, a plan states that its leader accepts the field. |

**Tests.** `TestRepairReplacesNoChunkThatItsApprovalLacks`, `TestRepairRemovesOnlyTheSegmentsOfItsApproval`, `TestRepairApprovesOnlyTheLossesOfItsPlan`, and the tester's script.

**Cost.** Such a loss needs a second `--yes`. An earlier `seguectl` or leader behaves as before. If an earlier leader takes over between the two calls, it refuses the second.
