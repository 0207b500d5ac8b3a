# BUG-670: a briefly silent replica failed a read that another had refused

**Finder.** An independent tester (a model), by reading the fix of [BUG-603](bug-603-retries-sustain-an-overload.md).

**Symptom.** After one replica's refusal, a read failed with `UNAVAILABLE` if the other was silent for 15 to 50 ms. It was reproduced in a package test, and not on a cluster.

**Cause.** The read gave up at the silence that justifies a hedge, which a healthy node on a busy host often exceeds.

**Fix.** The silence must also exceed 1 s. Waiting sends no further call, so it adds no load to the nodes.

**Test.** `TestRefusedReadWaitsForABrieflySilentReplica`, which failed without the fix.

`TestNoReadIsRefusedWhileOneReplicaIsIdle` failed now and then on a loaded host. ca5dec1 took that for a race of the test, and made it wait. It was
[BUG-740](bug-740-late-refusal-excludes-idle-replica.md).

**Cost.** During the first second of a node's pause, such reads wait in the proxy instead of failing.
