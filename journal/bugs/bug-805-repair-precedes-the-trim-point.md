# BUG-805: `repair` reported no damage while `check` failed on a lost trim point

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** The two commands disagreed for about 10 s.

**Cause.** A new leader has never seen the lost value, so its audit stores 1. Only the trimmer's second round computes it from the flush sequences.

**Fix.** Before a result without damage, a repair starts those rounds, and waits for them for at most 10 s.

**Test.** `TestRepairReportsNoDamageOnlyAfterALostTrimPointIsRewritten`.

**Cost.** Such a repair takes at least 0.5 s longer.
