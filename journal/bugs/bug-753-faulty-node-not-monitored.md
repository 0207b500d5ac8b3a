# BUG-753: a faulty node raised no alert

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** Two nodes with a wrong `--advertise-address` got no work. The status page showed them as ready, and no alert was pending.

**Cause.** Only `seguectl status` used a node's fault.

**Fix.** The page shows it. `segue_faulty_nodes` counts such nodes, and `SegueNodeFaulty` fires after 10 minutes.

**Tests.** `TestPageShowsAFaultyNode`, `TestMetricsCountFaultyNodesAndNoPausedConversion` and `alerts_test.yml`.

**Cost.** None.
