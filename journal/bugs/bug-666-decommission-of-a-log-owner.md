# BUG-666: `node decommission` succeeded while the node owned every log

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** The other log node crashed while the command waited. The command succeeded, and writes failed once the node was stopped.

**Cause.** Since the fixes of BUG-620 and BUG-659, a drained node takes the logs again while no other can. The command tested only the permit and the replicas, and `node drain` only the permit.

**Fix.** Both commands wait while the node owns a log, and name that blocker.

**Test.** `TestDrainAndDecommissionWaitWhileAPermittedNodeOwnsLogs`. On real processes, both commands waited after the crash of the other log node, and `decommission` succeeded after its restart.
