# BUG-3012: a proxy without the coordinators stays ready, and fails reads after a split

**Finder.** An independent tester (a model) of the core.

**Symptom.** 30 s after a shard had split or moved, that proxy failed every read of the collection, and `/readyz` returned 200.

**Cause.** By reading, the leader is its only source of routes, and `isIsolated` asks only whether it reaches a log owner or etcd.

**Fix.** The leader remembers the routing that each proxy has applied. If a registered proxy has no stream, and that routing has no current replica of some shard, the leader lists it in etcd, unless fewer other proxies are ready.
A proxy without a stream reads that list, fails `/readyz` while it is listed, and closes its gRPC connections. The next leader inherits the list. In an outage of the coordinators nobody adds to it.

Failing every proxy without a stream while etcd has a leader was rejected: it also fails all of them if none reaches that leader, and fails one whose routes still work.

**Tests.** `TestLeaderListsADisconnectedProxyOnceItKnowsNoReplicaOfAShard`, `TestProxyWithoutALeaderIsOutdatedOnlyWhileEtcdListsIt`, and the finder's `proxy_without_leader_fails_reads_after_split.py`.

**Cost.** One etcd read per second by each proxy without a stream. A listed proxy also takes no calls for the shards that it could still read.

**What remains.** A proxy that reaches neither the leader nor etcd, but a log owner, stays ready. So does one whose last needed move happened just before a change of the leader.
`TestKnownBugNewLeaderMissesAProxyThatHasJustBecomeOutdated` shows the second case. A successor would need each proxy's routes from etcd; no fix was tried.
