# BUG-2409: a rollback never replaced a pod that ran and had not joined

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** After a wrong `s3.endpoint`, the rollback deleted no pod.

**Cause.** An outdated pod was deleted with a permit, or if it did not run. The first container's state stood for the server's, also beside an injected one.

**Fix.** That of [BUG-2407](bug-2407-unconnected-canary-hangs-run-and-rollback.md), also for a retired role and for `upgrade run`. The container is found by its name.

**Test.** `TestOutdatedNodeThatHasNotJoinedRestartsWithoutAPermit`, `TestPodWithOnlyAnInjectedContainerRunningDoesNotRun`, and `TestBadReleaseHaltsOnKubernetesAndTheRecommendedCommandsRestoreThePreviousOne`.

**Cost.** None.
