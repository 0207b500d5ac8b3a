# BUG-3012: a proxy without the coordinators stays ready, and fails reads after a split

**Finder.** An independent tester (a model) of the core.

**Symptom.** 30 s after a shard had split or moved, that proxy failed every read of the collection, and `/readyz` returned 200.

**Cause.** By reading, the leader is its only source of routes, and `isIsolated` asks only whether it reaches a log owner or etcd.

**Fix.** The leader remembers the routing that each proxy has applied. If a registered proxy has no stream, and that routing has no current replica of some shard, the leader lists it in etcd, unless fewer other proxies are ready.
A proxy without a stream reads that list, fails `/readyz` while it is listed, and closes its gRPC connections. The next leader inherits the list. In an outage of the coordinators nobody adds to it.

Failing every proxy without a stream while etcd has a leader was rejected: it also fails all of them if none reaches that leader, and fails one whose routes still work.

**Tests.** `TestLeaderListsADisconnectedProxyOnceItKnowsNoReplicaOfAShard`, `TestProxyWithoutALeaderIsOutdatedOnlyWhileEtcdListsIt`, and the finder's `proxy_without_leader_fails_reads_after_split.py`.

**Cost.** One etcd read per second by each proxy without a stream. A listed proxy also takes no calls for the shards that it could still read.

## After a change of the leader

In 0.8.0, a new leader assumed that each proxy had its routes, so it missed a move or a split that its predecessor had not listed. It now lists a proxy that has applied none of its routings as unverified, again only if enough others are ready.
Such a proxy fails `/readyz` once a read waits for a shard that none of its nodes serves, or the directory has a collection without a route. That also fixes the rest of [BUG-3208](bug-3208-list-of-outdated-proxies-is-outdated.md).

| Rejected | Why |
| --- | --- |
| List such a proxy as outdated | Each failover would take a cut-off proxy with working routes out of service. |
| The proxy stores its routes in etcd | In an outage of the coordinators, every proxy would write a value of the routing's size. |

**Tests.** `TestNewLeaderListsAProxyWhoseRoutesItHasNeverKnown`, `TestUnverifiedProxyIsOutdatedOnceItLacksARoute`, `TestRouterLacksARouteForANewCollectionOrAnUnservedShard`.
On real processes, with a split and then a killed leader, the proxy of 0.8.0 stayed ready and timed out, and this one failed `/readyz`. Without the split it stayed ready. Each ran once.

**Cost.** The reads until the next poll, within a second, still fail. If a shard is unserved for another reason, that proxy also leaves the balancer, until it reaches the leader. A proxy's start can cause two writes to etcd.

## What remains

A proxy that reaches neither the leader nor etcd, but a log owner, stays ready. `TestKnownBugProxyWithoutEtcdIgnoresItsUnservedShard` shows it.

It cannot decide alone. If etcd and the coordinators are down, and the only replica of one shard is lost, every proxy sees the same: no leader, no etcd, and a shard that no node serves. Failing `/readyz` would then stop all other collections.
A fix needs the log owners to pass on the leader's list, which is a new path in their protocol, and was not built.
