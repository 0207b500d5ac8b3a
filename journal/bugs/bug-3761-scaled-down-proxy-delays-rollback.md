# BUG-3761: a `helm rollback` to fewer proxies delayed `upgrade rollback` by 2 minutes

**Finder.** An independent tester (a model) of the fixes of 0.8.0.

**Symptom.** After a return from 3 proxies to 2, the last outdated one waited: `only 1 of 3 proxies would stay ready`.

**Cause.** A deleted pod gets SIGTERM and a permit, exactly like one that restarts. So the leader counted it until `--restart-timeout`. A removed query node likewise kept its replicas, and `upgrade run` waited in the same way.

**Fix.** The status lists the nodes that have stopped with a permit. `seguectl` knows the StatefulSets, and reports each such node whose ordinal is beyond their replicas. The leader then treats it as decommissioned, unless it has registered again.

| Rejected | Why |
| --- | --- |
| A rollback does not count absent proxies | It would stop the next proxy while the previous one restarts. |
| `seguectl` decommissions the ordinals that may have existed | An earlier leader would accept that, but a pod that has just returned would be decommissioned too. |
| Report every node that the inventory or the release lacks | Another release or operator may be restarting it. Without Kubernetes, the manual removes a node with `node decommission`. |

**Tests.** `TestRemovalOfAStoppedProxyEndsTheWaitForItsRestart`, `TestRestartRemovesOnlyTheStoppedPodsBeyondTheReplicaCount`. In the tester's scenario, the rollback had not ended after 100 s, and now takes 9 s, in one run each.

**Cost.** One field in the status, and one in the drain request, which only a leader that has set the first receives. Under a leader up to 0.8.0 the delay remains.
