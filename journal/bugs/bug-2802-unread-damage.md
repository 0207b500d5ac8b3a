# BUG-2802: a corrupt file stayed unnoticed until its last copy was gone

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** A replica reads a cached file from its cache, so nothing read the bucket's corrupt version before that cache was lost. Shown in simulation.

**Cause.** The audit lists the files, and verifies only those that an error names.

**Fix.** The leader scrubs every referenced file at 4 MiB/s, and under the background budget. A corrupt one requests an audit, which restores it from a cache or reports it. The order is random, so short terms need no stored cursor.
A sample within each audit was rejected by reasoning: an audit holds the collection's operation slot, and would delay snapshots while it waits for the budget.

**Test.** `TestScrubFindsCorruptFilesThatNothingReads`.

**Cost.** Up to 340 GiB of reads and 700,000 GETs a day. The first scrub starts an hour after an election, so no benchmark has one, and neither has a cluster whose leader changes more often.

**Remains.** A file without any copy loses its rows (`TestKnownBugLostSegmentWithoutACopyLosesItsRows`). Fetching it from a backup needs a setting for that location. Fetching an earlier object version was not tried.
