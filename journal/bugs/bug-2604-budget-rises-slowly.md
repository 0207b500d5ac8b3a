# BUG-2604: a conversion's budget started at 32 MiB/s, and needed 7 s for each doubling

**Finder.** An independent tester (a model) of 0.6.0, in the upgrade of 250 million rows.

**Symptom.** The data machines were 87% idle for the first 35 s of the conversion.

**Cause.** An unused budget decayed to one constant for clusters of any size. While any search ran, it then rose by 5% per step, also far below a rate that had been harmless.

**Fix.** It starts at 16 MiB/s per worker, and rises by 12% up to 64 MiB/s per worker or the highest harmless throughput of the term. See [what a conversion waits for](../control/conversion-speed.md).
Above that it keeps 5%, because a faster ascent raised the worst window. The throughput is not stored for the next term.

**Tests.** `TestSlowStartScalesWithTheWorkers`, `TestSlowStartReturnsToAHarmlessThroughputAfterAnIdlePeriod`.

**Cost.** A store with less than 64 MiB/s per worker gets a larger overshoot in the first ascent of a term.
