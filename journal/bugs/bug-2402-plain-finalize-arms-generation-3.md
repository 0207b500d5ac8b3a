# BUG-2402: a `finalize` without `--to` committed generation 3

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** After an interrupted `finalize --to 3`, a plain `finalize` armed generation 3, which has no downgrade, and its warning promised one.

**Cause.** A call without a target adopted the target of a pending gate, also of one that a concurrent call had just proposed.

**Fix.** The leader refuses such a call if the gate is pending for a generation above 2, and checks the target again after its own proposal. `status` shows the pending generation.

**Test.** `TestFinalizeWithoutATargetRefusesAGateThatIsPendingForGeneration3`, `TestFinalizeWithoutATargetDoesNotArmAConcurrentProposalOfGeneration3`.

**Cost.** None.
