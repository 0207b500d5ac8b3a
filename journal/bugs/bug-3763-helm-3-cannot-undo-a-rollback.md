# BUG-3763: Helm 3 cannot undo a `helm rollback` to generation 1 (a limit of Helm 3)

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** After a rollback to generation 1, `helm rollback` to the later revision fails with `no StatefulSet with the name "shop-stream" found`. `helm upgrade` to the same values works.

**Cause.** As in [BUG-2411](bug-2411-helm-3-refuses-rollback-of-generation.md), Helm 3 adopts no object that exists and that the current manifest lacks. But a rollback applies a stored manifest, which was rendered before the `stream` StatefulSet existed.

**No safe fix in the chart, by reading.** Every manifest of generation 1 would need that StatefulSet. With `replicas: 0`, a rollback would stop the log owners before any other node can take their logs, even under a committed gate.
With replicas, generation 1 would have pods that cannot start. And the revisions of released charts are stored already.

**State.** The manual gives `helm upgrade` as the way forward. CI has only Helm 4, so no test shows it.
