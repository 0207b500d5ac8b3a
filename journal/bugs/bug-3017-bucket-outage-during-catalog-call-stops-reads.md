# BUG-3017: a bucket outage that began during a catalog call stopped unrelated reads

**Finder.** An independent tester (a model) of the core.

**Symptom.** A proxy failed every search until the outage ended.

**Cause.** The proxy had read a directory whose swap the leader took for unknown. No routing with that revision followed, so the proxy needed each collection's record from the bucket.

**Fix.** The proxy also asks the leader, and accepts a record of at least the directory's epoch. A leader stores a record before the swap that publishes it, so its copy is recent enough. Listing the changed collections in the directory was rejected, because a leader of 0.6.0 would not maintain the list.

**Tests.** `TestProxyWithoutTheBucketTakesARecordOnlyFromALeaderThatHasItsDirectory`.

**Cost.** One call to the leader beside each such read of the bucket. Those reads still fail if the leader is unreachable too.
