# BUG-809: logs moved while the directory was known to be damaged

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** With `directory` missing, a restart or an addition of a stream node stopped writes until the repair.

**Cause.** A new owner reads the directory before it becomes active. Permits and the balancing of logs considered only outages.

**Fix.** While the leader knows of that damage, a live owner keeps its logs, and no log node gets a permit. Other roles can still restart.

**Test.** `TestRunningOwnersKeepTheirLogsWhileTheDirectoryIsDamaged`. In the tester's case, a SIGTERM to every node fails no call.

**Second fix.** A log still moved before the leader had noticed the damage. The probe that precedes each permit and takeover now reads the directory (`TestLeaderReadsTheDirectoryBeforeItMovesALog`).
A loss between that read and the new owner's still stops the log until the repair.

**Cost.** A rolling restart waits for the repair. Each permit and each failover of a log waits for one more GET.

**Third fix.** No earlier read can close that gap, neither the leader's nor one of a successor that prepares: the barrier needs a read after the fence. In a handover, the successor now takes the names from its predecessor instead, after its fence,
if the bucket's directory is missing or corrupt. The predecessor has the names of every barrier that it has completed, and it completes none after that fence. The call is the read index of every release.

`TestHandoverSucceedsWhileTheDirectoryIsDamaged` drops a collection and loses the directory in the middle of a handover. It replaces the expected failure, which required that the log does not move, by the outcome: writes continue, with the right names.
`TestSuccessorTakesNoNamesFromAnOwnerThatAnotherFenceFollows` covers the limit.
