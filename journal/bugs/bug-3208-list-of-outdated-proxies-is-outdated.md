# BUG-3208: the list of outdated proxies was lost with etcd, or outlived its leader

**Finder.** An independent tester (a model) of the fix of BUG-3012.

**Symptom.** After etcd was replaced, a cut-off proxy with outdated routes was ready again, and its reads timed out.
After a rollback of the coordinators to 0.7.0, a healed proxy failed `/readyz` in their next outage.

**Cause.** A proxy took an absent list for an empty one. And only a current leader clears the list.

**Fix.** An absent list changes nothing. The list has its leader's epoch, and a proxy ignores one from before the last directive that it has received.

**Test.** `TestListingSurvivesAnEmptyEtcdAndEndsWithALaterLeader`.

**The rest, fixed in 0.9.0.** The leader of a new etcd did not know that proxy's routes. If it stored a list for another proxy, the first one was ready again. Otherwise that one stayed unready, even if no other proxy was ready.
That leader now lists it as [unverified](bug-3012-proxy-without-leader-fails-reads.md#after-a-change-of-the-leader), which continues its state, or stores an empty list if too few others are ready. `TestNewLeaderListsAProxyWhoseRoutesItHasNeverKnown` covers both in the simulation; etcd was not replaced on real processes.
A proxy of 0.8.0 ignores that entry, so under such a leader it is ready again.
