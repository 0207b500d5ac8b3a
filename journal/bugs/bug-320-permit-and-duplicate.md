# BUG-320: a permit overloaded a replica, and the duplicate of a paused node started

**Finders.** Independent testers (models) of the journal and of storage, by reading. The [other items](bug-320-overloads.md) have their own file.

## The permit

**Cause.** A permit waited only if a copy or another restart could end the overload.

**Fix.** A permit also waits while a remaining replica would need more than its cores, and `status` names that node. The wait ends after `--restart-timeout`.

**Test.** `TestPermitThatSaturatesAReplicaWaitsForALowerLoadOrTheRestartTimeout`. It was not run on a cluster, because the rule exempts nodes on one host.

**Cost.** Under such a load, each wave of a restart waits for 2 minutes.

**What remains.** If searches need 14 cores for ever and two nodes have 10 each, every grant overloads one, and without a grant no restart ends. No rule achieves both.
`TestKnownBugPermitOverloadsTheRemainingReplica` shows the grant after the timeout.

**A failed attempt.** A wait without a timeout blocks harmless restarts, because clients with a fixed concurrency saturate any number of nodes. Two builds without the exemption for one host restarted
two query nodes of one core under 48 such clients. With a timeout of 15 s, the restart took 18.5 s and failed no search. Without one, both query nodes still waited when the run ended after 90 s.

**In 0.8.0,** the timeout no longer grants such a permit, at the cost that this attempt showed. The blocker names the remedies, and a rollback is exempt: see [the prediction](../control/permit-prediction.md).
`TestPermitThatSaturatesAReplicaWaitsForALastingDecreaseOfTheLoad` replaces both tests above.

## The duplicate

**Cause.** A registered process with the same ID counted as dead if it did not answer within 250 ms.

**Fix.** The starting node repeats a call that times out, until the process answers, its port closes or its registration expires.

**A failed attempt.** The calls first shared one connection. gRPC gives up on a silent one after 2 s, and then fails each call like one to a closed port, so the duplicate started 2 s later.
The test had waited for only 1 s. Each call now has its own connection.

**Test.** `TestTheDuplicateOfAPausedNodeDoesNotStart`. It replaces the silent predecessor in `TestARestartedNodeDoesNotWaitForTheRegistrationsOfDeadProcesses`, which asserted the bug.
On real processes, the duplicate of a node that was paused for 3.3 s exited without starting. After a pause of 12 s it had started, and the resumed node exited.

**Cost.** A successor at another address starts up to 6 s after its predecessor's host has died.

**What remains.** A process that is paused until its registration expires sends and answers nothing, exactly like one on a dead host, whose successor must start. No rule separates the two.
A running process behind a firewall that resets connections also counts as dead. Waiting for its registration was not tried.
