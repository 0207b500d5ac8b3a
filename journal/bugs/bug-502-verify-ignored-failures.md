# BUG-502: `verify` ignored failed scripts and faults

**Finder.** A review of the checker by a model.

**Symptom.** A run passed if every iterator or alias change failed, or if the store's conditions could not be set.

**Cause.** The liveness rule counts only writes, strong reads and bounded reads. Iterations are about 4% of the strong reads, and catalog calls are in no class.
The errors of scripts and of `SetStoreConditions` were discarded.

**Fix.** Each script returns its result, and `events.log` has the counts.

- Under load, a script with at least 30 runs must succeed in a tenth of them, except in an `--outage` run. The lowest such share in three seeds was 75%.
- After the faults, each script must succeed within 45 s. So must the reuse of a name and a sequence of REST calls, which could also fail unnoticed.
- A change of the store's conditions is repeated for 45 s, since another fault may have paused the store. It is then a `fault-injection` violation.

**Failed attempts.** None.

**Tests.** `TestScriptThatRarelySucceedsUnderLoadIsAViolation`, `TestScriptMustSucceedAfterTheFaults`, `TestEveryScriptReportsTheFailureOfItsCalls` and
`TestStoreFaultThatCannotBeInjectedIsAViolation`.

**Cost.** About 7 s per seed.

**Remaining.** A `write-crash` that traps no PUT is only an event, because a correct cluster need not send one. A signal to a node that has already ended is ignored.
