# BUG-315: a planned restart broke calls

**Finder.** An independent tester (a model) of the upgrade.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With `--drain-delay=15s`, a proxy exited after 10 s and reset its requests. | The delay counted against the timeout for stopping. | It is added to that timeout. |
| SIGTERM to a standalone node stalled its writes for 8 s, and then broke them. | It requested no permit, and closed its logs while its proxy still ran. | It requests a permit if other registered nodes have its capabilities. Its proxy stops first. |

**Tests.** `TestAProxyGetsItsDrainDelayBeforeOtherComponentsStop` and `TestAStandaloneNodeRequestsAPermitOnlyIfItHasASubstitute`.

**Cost.** After SIGTERM to all of several standalone nodes, the last one needs a second signal, like the last node of any role.

## Follow-up: BUG-656

An independent tester (a model) of failover found that two standalone nodes both exited at SIGTERM while etcd was down: a failed listing counted as empty. A node now waits for a permit if its
last directive names another log owner or replica (`TestAStandaloneNodeWithoutEtcdFindsItsPeerInTheDirective`).
