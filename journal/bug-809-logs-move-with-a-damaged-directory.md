# BUG-809: logs moved while the directory was known to be damaged

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** With `directory` missing, a restart or an addition of a stream node stopped writes until the repair.

**Cause.** A new owner reads the directory before it becomes active. Permits and the balancing of logs considered only outages.

**Fix.** While the leader knows of that damage, a live owner keeps its logs, and no log node gets a permit. Other roles can still restart.

**Test.** `TestRunningOwnersKeepTheirLogsWhileTheDirectoryIsDamaged`. In the tester's case, a SIGTERM to every node fails no call.

**Limit.** A log still moves before the leader has noticed the damage (`TestKnownBugLogMovesBeforeTheLeaderNoticesALostDirectory`). A read of the directory before each move is untried.

**Cost.** A rolling restart waits for the repair.
