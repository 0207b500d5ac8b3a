# BUG-2301: idle collections hid the overload of a restart

**Finder.** An independent tester (a model) of restarts under load.

**Symptom.** A permit came at once, although the peer needed 1.1 of its one core. One run failed 1,533 searches.

**Cause.** The leader divided a node's CPU use equally among its shards.

**Fix.** It divides the use by the execution time of each replica's reads and scans, and copies no idle shard. [The prediction](../control/permit-prediction.md) has the measurements.

**Test.** `TestIdleShardsDoNotHideAnOverload`.

**Cost.** Such a restart waits for a temporary replica.
