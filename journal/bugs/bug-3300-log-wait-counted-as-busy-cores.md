# BUG-3300: a wait for the log counted as busy cores

**Finder.** An independent tester (a model) of restarts under load, before the release of the trial.

**Symptom.** Under strong searches and a 15 ms delay to the log, a drain permit never came. The trial measured an execution share of 2.3 to 4.9 on a node that used 0.23 of its 2 cores.

**Cause.** `ReadResponse.execution_us` includes the wait for the read index, and the trial divided it by the cores. The proxy also took that wait for the silence of a stalled node.

**Fix.** A node reports the wait in `read_index_wait_us`, and the proxy subtracts it. An earlier release reports none, so its strong reads add no execution time, and only its queue and its missed calls decide.
A strong call may be silent for as long as recent ones have waited. After the restart timeout, an execution share alone blocks no permit if at most 5% of the calls are missed and the mean wait is at most 5 ms.

The other waits were checked by reading. Those for a slot, for result memory and for batched disk reads were already excluded, and the prediction already excluded the log. A page fault counts, because it keeps its slot.

**Test.** `TestWaitForTheLogIsNeitherExecutionNorSilence`, `TestOnlyAStrongReadReportsItsWaitForTheLog` and `TestExecutionShareAloneBlocksAPermitOnlyUntilTheRestartTimeout`.

**Cost.** Up to 7 bytes in the response to a strong read. Under strong reads, a node before 0.8.0 can pass its trial with no core to spare.
