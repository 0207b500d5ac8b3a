# BUG-3205: the rollback of a repeated `helm upgrade` completed the halted upgrade

**Finder.** An independent tester (a model) of the second fix of BUG-2401. No release has this bug.

**Symptom.** An upgrade halted, and `helm upgrade` ran again with equal values. `helm rollback` thus kept the templates, and `upgrade rollback --kubernetes` restarted every earlier node on the halted release, with status 0.

**Cause.** The check took any gap in the numbers of the ControllerRevisions for the reuse of a template by this rollback. An earlier rollback also leaves one.

**Fix.** The check compares the manifests of the latest upgrade and of the last revision, and refuses if no pod template differs.
A pod counts as reverted only if its role's template differs, and its ControllerRevision is the previous one and has the upgrade's image and environment.

A comparison of the last two revisions, as the finder proposed, would accept a rollback to the earlier release that is followed by one to the halted release.

**Test.** `TestKubernetesRollbackFollowsHelmWhenAValueHasReturned` has five more histories.

**Cost.** Two more calls of `helm`, and a YAML decoder in `seguectl`.

**Remains.** Three templates that differ only in other parts, such as resources, can be confused after two consecutive rollbacks. Whole templates cannot be compared, since the API server adds defaults.
