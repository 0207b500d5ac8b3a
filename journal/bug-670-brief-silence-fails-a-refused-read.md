# BUG-670: a briefly silent replica failed a read that another had refused

**Finder.** An independent tester (a model), by reading the fix of [BUG-603](bug-603-retries-sustain-an-overload.md).

**Symptom.** After one replica's refusal, a read failed with `UNAVAILABLE` if the other was silent for 15 to 50 ms. It was reproduced in a package test, and not on a cluster.

**Cause.** The read gave up at the silence that justifies a hedge, which a healthy node on a busy host often exceeds.

**Fix.** The silence must also exceed 1 s. Waiting sends no further call, so it adds no load to the nodes.

**Test.** `TestRefusedReadWaitsForABrieflySilentReplica`, which failed without the fix.

`TestNoReadIsRefusedWhileOneReplicaIsIdle` failed now and then on a loaded host. It also had a race of its own: a refusal of its first phase could arrive during the second, and
the proxy then skipped that replica, as documented. The test now waits for those responses, and asserts the same.

**Cost.** During the first second of a node's pause, such reads wait in the proxy instead of failing.
