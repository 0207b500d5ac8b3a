# BUG-3012: a proxy without the coordinators stays ready, and fails reads after a split

**Finder.** An independent tester (a model) of the core.

**Symptom.** 30 s after a shard had split or moved, that proxy failed every read of the collection, and `/readyz` returned 200.

**Cause.** By reading, the leader is its only source of routes, and `isIsolated` asks only whether it reaches a log owner or etcd.

**State.** Open; no fix was tried. It must not make every proxy unready in an outage of the coordinators.

**Test.** `proxy_without_leader_fails_reads_after_split.py`, an expected failure.
