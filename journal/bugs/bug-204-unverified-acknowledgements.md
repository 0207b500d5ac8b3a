# BUG-204: catalog calls were acknowledged from unverified copies

**Finder.** An independent tester (a model) of histories.

**Symptom.** A deposed leader acknowledged alias changes and a creation that never happened. Two conflicting `create_index` calls both succeeded.

**Cause.** A call that the leader's copy already satisfied wrote nothing, so no epoch fenced it. Index rules were checked only on the proxy's copy.

**Fix.** The leader reads the cluster record's epoch in each catalog and snapshot call, also for a refusal or a list. An index change carries the record revision that the proxy has
checked. After a conflict the leader publishes the current record, and the proxy checks again. A rename carries the name that it has resolved.

**Failed attempts.** None.

**Tests.** `TestDeposedLeaderAnswersNoCallFromItsMirror` and `TestAlterationNeedsTheRevisionAndTheNameThatTheProxyHasChecked`, which fail with the checks disabled, and
`TestConcurrentAndRepeatedCatalogCalls`. Both cases and their controls pass.

**Cost.** One GET per call. `snapshot list` and `collection list-dropped` fail while the bucket is down.

**Remains.** `status` must answer during a bucket outage, so this fix does not cover it.
