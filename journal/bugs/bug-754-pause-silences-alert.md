# BUG-754: `conversion pause` silenced the alert for every blocker

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** While conversion was paused, a cluster without an index node did not raise `SegueMaintenanceBlocked`.

**Cause.** The pause counted as a blocker, so the rule excluded every paused cluster.

**Fix.** `segue_maintenance_blockers` omits the pause, and the rule has no exception.

**Tests.** `TestMetricsCountFaultyNodesAndNoPausedConversion` and `alerts_test.yml`.

**Cost.** Under a leader of an earlier release, the new rule also fires for a pause of 30 minutes.
