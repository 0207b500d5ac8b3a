# BUG-3208: the list of outdated proxies was lost with etcd, or outlived its leader

**Finder.** An independent tester (a model) of the fix of BUG-3012. No release has this bug.

**Symptom.** After etcd was replaced, a cut-off proxy with outdated routes was ready again, and its reads timed out.
After a rollback of the coordinators to 0.7.0, a healed proxy failed `/readyz` in their next outage.

**Cause.** A proxy took an absent list for an empty one. And only a current leader clears the list.

**Fix.** An absent list changes nothing. The list has its leader's epoch, and a proxy ignores one from before the last directive that it has received.

**Test.** `TestListingSurvivesAnEmptyEtcdAndEndsWithALaterLeader`.

**Remains.** The leader of a new etcd does not know that proxy's routes. If it stores a list for another proxy, the first one is ready again.
Otherwise that one stays unready until it reaches the leader, even if no other proxy is ready.
`TestKnownBugLeaderOfAnEmptyEtcdForgetsAnOutdatedProxy` shows that the new leader omits it. No fix was tried.
