# BUG-2401: on Kubernetes, a rollback put the halted release on every node

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** After a halt, the operator ran the recommended `upgrade rollback` without `helm rollback`. It restarted every node on the halted release, without a canary, and succeeded.

**Cause.** Both commands take their target from the pod templates, and nothing checked the direction.

**Fix.** The rollback refuses a template that is not older than an outdated pod, and a release whose pods all have the newest templates. The generation decides, and then the creation time of the
ControllerRevisions; their numbers cannot, because a return to a template gives it the highest one. The halt's message names `helm rollback`.

**Test.** `TestKubernetesRollbackNeedsTemplatesThatAreOlderThanThePods`, and `TestUpgradeRunAndRollbackThroughKubernetesContinueAfterAKill` on a real API server.

**Cost.** The operator needs the permission to list ControllerRevisions.

**Regression.** An independent tester (a model) of the fixes showed the reverse of that limit: a setting returned to an earlier value, the run halted, and the correct rollback was refused. The message then advised a second `helm rollback`, which restores the halted release.
The message now warns of that, and names `upgrade run`, which applies the rolled-back templates.
Without `helm rollback`, the same state passed the check, and the rollback continued the upgrade.

**Its fix, in 0.8.0.** Kubernetes cannot tell those states apart, so within a generation the rollback reads `helm history`. Its last entry must lead, through any further rollbacks, to a revision before the latest upgrade.
The template of that upgrade then counts as later, whenever it was created ([BUG-3205](bug-3205-rollback-of-repeated-helm-upgrade.md)). The creation times of pods would need no Helm, but an eviction changes them.
A return by `helm upgrade` within a generation is now refused, since it equals a halted upgrade; `upgrade run` applies it. `TestKubernetesRollbackFollowsHelmWhenAValueHasReturned` has the histories.
