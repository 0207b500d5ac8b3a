# BUG-3461: a rollback on Kubernetes completed an amended upgrade

**Finder.** An independent tester (a model) of the fix of [BUG-3205](bug-3205-rollback-of-repeated-helm-upgrade.md).

**Symptom.** An upgrade to a formerly used value halted, and a second `helm upgrade` raised one role's memory. After `helm rollback`, `upgrade rollback` gave the halted templates to all pods.

**Cause.** The check still ordered templates by the creation of their ControllerRevisions, which a StatefulSet reuses.

**Fix.** No time is compared any more. Each outdated pod must have a later generation, or the template of an upgrade that the rollback has undone. The chart adds a digest of the values whose form the API server changes, such as resources, so that a pod matches a manifest exactly.

**Test.** `TestKubernetesRollbackFollowsHelmWhenAValueHasReturned` has 14 more histories. They replace the test of the order by time. With the earlier check, it accepts three rollbacks that it must refuse, and refuses three valid ones; at first its revisions had no creation times, so that it failed for another reason. `TestKubernetesPodTemplateHasADigestOfItsResources` covers the chart.

**Cost.** One `helm get manifest` for each undone upgrade. The digest makes every pod of an earlier chart outdated.

**Remains.** Templates of a chart before 0.8.0 that differ only in such values can be confused. And if a `helm upgrade` to the previous values follows a halt, and is then rolled back, the state equals that of a halted return to those values; the rollback then applies the templates that Helm has.
