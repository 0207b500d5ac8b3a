# BUG-2422: `upgrade run` repeated a permanent refusal without end

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** `upgrade run --to 3 --until finalized` never ended on an idle cluster whose gate was armed for generation 2.

**Cause.** It took every refusal of the finalization for a blocker that passes.

**Fix.** It exits if the status shows a gate that is pending for another generation, or a downgrade.

**Test.** `TestUpgradeEndsAtARefusalThatOnlyAnOperatorEnds`.

**Cost.** None.
