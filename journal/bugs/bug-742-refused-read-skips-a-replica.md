# BUG-742: a refused read can fail before every replica has refused it

**Finder.** A review of the narrowed promises by a model.

**State.** Fixed by [the admission of reads](../search/read-admission.md). A proxy now bounds its running reads, and a node refuses only a queue of seconds of work, so a refused read can afford to ask every replica.
The history of refusals is deleted. A replica that is silent for 1 s still counts as unreachable. The test is `TestRefusedReadsFailOnlyAfterEachHasAskedEveryReplica`. The rest of this file describes the earlier design.

**Symptom.** a3fa6a5 promised that a read fails only after every replica has refused it. A read that one replica has refused now also fails with `UNAVAILABLE` if each other replica has
meanwhile refused a later read, of any collection, or is silent for over 1 s. It was reproduced in a package test.

**Cause.** Both rules are part of the fix of [BUG-603](bug-603-retries-sustain-an-overload.md), in which retries kept a cluster overloaded. [BUG-740](bug-740-late-refusal-excludes-idle-replica.md) narrowed the first.

**Attempt.** A build without the first rule ran the saturated benchmark of [BUG-319](bug-319-saturated-host.md), alternated with one that had it. It had 2,323 to 4,796 failed calls against
722 to 1,555, and answered 5,732 to 6,727 searches/s against 5,862 to 7,354. Nodes rarely refuse in that benchmark, so it does not show that BUG-603 would stay fixed, and the rule was kept.

**Three failed attempts under refusals.** Four query nodes with 4 shards x 4 replicas shared one core of a busy 32-core host. `segue-dev bench` retried its searches as pymilvus does, and added a surge
of about twice their rate for 8 s. Runs of one build varied widely, so the first attempt ran at the same time as the current rules, on the same core.

| Attempt | Result against the current rules |
| --- | --- |
| Ask every replica once. | In four pairs, 30% to 57% more refused calls, and 7% to 182% more searches that failed despite their retries. In one pair, searches that began up to 4 s after the surge still failed. Every run recovered. |
| Wait for a silent last replica, and ask the others again each second, in addition to the first attempt. | With one node paused for 10 s, four times the hedges, and a p99 of 2.1 and 5.9 s after the surge, against 0.08 and 0.14 s. The first attempt alone had 0.08 and 4.5 s. |
| Hold the read until the skipped replica has refused no new read for 100 ms, and then ask it. | No more refused calls, but the excess load queues in the proxy. In the `overload` scenario, with 200,000 rows and one core per node, the admitted p99 was 3.1 and 4.7 s, against 0.09 and 0.16 s. |

In a sustained overload, an excess read either asks every replica, waits, or fails without asking. The first multiplies the refused calls, and the second defeats the shedding, so the third was kept.

**Partial fix.** A proxy remembers a node's refusals by collection and class, like the node's queues. An overloaded collection, or its scans, thus no longer excludes a replica for other reads.
The rule for one queue is unchanged.

**Cost.** If several queues are overloaded, a refused read can ask more replicas. That was not measured.

**Tests.** `TestRefusalExcludesAReplicaOnlyForItsCollectionAndClass` and `TestKnownBugRefusedReadFailsWithoutAskingEveryReplica`.
