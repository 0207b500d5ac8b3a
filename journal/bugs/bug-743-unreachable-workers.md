# BUG-743: `status` reported nothing while every data node was unreachable

**Finder.** A lead of the previous tests, reproduced by a developer (a model).

**Symptom.** Both data nodes kept reporting, and refused the leader's connections. A requested compaction never ran, and `status` showed no blocker and no fault, so no alert fired.

**Cause.** The leader probed a worker's port only until its first answer. A task that cannot connect counts as a transient failure, and the pool took every reporting worker for available.
A query node had the same gap: the cluster counted as serving although no replica accepted a connection. That was shown only in the simulation.

**Fix.** The leader probes each worker every 3 s, and a query node while no proxy is connected to it. An unreachable worker gets no new task, so `status` names its fault and the missing capability.

**Tests.** `TestStatusReportsAWorkerThatBecomesUnreachable`, `TestStatusReportsAQueryNodeThatBecomesUnreachable` and `TestUnreachableWorkersAreReportedAsABlocker`.
On real processes, the faults and the blocker appeared, and ended with the partition.

**Cost.** One call per worker every 3 s, on a connection that stays open.
