# BUG-2411: Helm 3 refused the rollback of a halted change of generation

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** `helm rollback` failed with `no StatefulSet with the name "shop-index" found` (Helm 3.19.0).

**Cause.** The chart left that StatefulSet in the cluster and omitted it from the manifest. Helm 3 refuses to adopt such an object.

**Fix.** The manifest has a copy of it while it exists. A later rollback to that revision creates it again, and a generation 1 pod would reopen an armed gate. So the copy's template has a scheduling gate, which running pods do not get. `upgrade rollback` deletes the StatefulSet again.
`replicas: 0` was rejected, because `helm upgrade` would stop the nodes at once.

**Test.** `TestUpgradeRunAndRollbackThroughKubernetesContinueAfterAKill` checks the manifest, and the later rollback. It and the tester's script passed with Helm 3.19.0 and 4.2.0; CI has only Helm 4.

**Cost.** An index pod that is evicted between `helm upgrade` and its retirement is not replaced.
