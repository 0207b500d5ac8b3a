# BUG-2822: reads of data beyond memory queued until they timed out (partly fixed)

**Finder.** A developer (a model), in the run of [cold reads](../search/cold-reads.md#the-scenario-at-almost-its-full-size) that failed 23,830 searches with a median of 5 s.

**Cause.** By reading, a queue was full only by the processor time of its reads. With a saturated disk they need little of that, so the node admitted more than it could answer before their deadline.

**Fix.** A read's cost is the larger of its processor time and a quarter of its disk waits, because a slot has four waiting reads at a time.

**Test.** `TestQueueRefusesTasksThatASlowDeviceWouldDelayBeyondTheirDeadline` offers twice a simulated device's capacity. Before the fix, 3,208 of its 4,000 tasks ended late; now none does, and the device stays busy.

**Cost.** One more reading of the clock per disk wait. A pause of the process during a wait overstates the cost until further reads have finished.

**Remaining.** The disk's capacity is unchanged: each shard still reads the output values of its own hits, of which the proxy keeps a third. A second round of calls was not built. The scenario was not run again, and no run has used a control group's limit.
`TestKnownBugEachShardReadsOutputValuesThatTheMergeDiscards` is an expected failure.
