# BUG-2412: under a leader of cb30d00, `upgrade run` could not see its canaries

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** It put slow query nodes on every host, and succeeded.

**Cause.** That leader passes on no request counts, and missing counts passed as no failures. A canary without replicas passed too.

**Fix.** If a restarted proxy has no counts, each earlier leader is drained until the restarted coordinator leads, and returns to service. Those releases' proxies count nothing either, so they restart next, and the canary is observed again. The canary is a query node with reads, if there is one. An observation without a read of a restarted query node prints `not examined`; it cannot fail, since the cluster may be idle.

**Test.** `TestCanaryIsCheckedInAnUpgradeFromAReleaseWithoutRequestCounts`, `TestCanaryIsAQueryNodeWithReplicas`.

**Cost.** An upgrade from d58eb88 or cb30d00 has further changes of the leader, and a second `--canary-duration`.
