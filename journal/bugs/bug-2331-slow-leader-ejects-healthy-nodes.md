# BUG-2331: a leader on a slow host ejected the healthy nodes

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** With 60 ms more on the leader's host, the proxy and the log node of the other host were ejected, and the median search took 65 ms instead of 4.

**Cause.** The leader was the only observer, so the nodes of its own host looked fast.

**Fix.** The leader also times a linearizable read of etcd, and expects no node to be faster than that. The nodes of its own host are found by [their latency to the store](bug-2330-owner-with-slow-store.md), which counts for proxies only while etcd takes over 20 ms. [The options](../control/stalled-nodes.md).

**Tests.** `TestLeaderWithASlowNetworkEjectsNoNodeOfAnotherHost`, `TestProxyWithASlowPathToTheStoreIsEjectedOnlyBesideASlowLeader`, and `slow_leader_host_ejects_healthy_nodes` in test/knownbugs.

**Cost.** One read of etcd every 300 ms. With an etcd that takes over 5 ms, a node needs 4 times that to be ejected. The leader does not resign.
