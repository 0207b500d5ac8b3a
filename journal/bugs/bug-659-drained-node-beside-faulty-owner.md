# BUG-659: a drained log node did not replace a faulty owner

**Finder.** An independent tester (a model) of failover.

**Symptom.** After `node drain stream-1`, stream-2 alone lost the bucket. It kept its logs, and every write failed.

**Cause.** The fix of [BUG-620](bug-620-drained-log-node-not-reused.md) took any running node without a permit for a working one.

**Fix.** A drained node is also a candidate while every other log node has a fault, or has failed to write a log since the drain. The owner keeps its usual 30 s.

**Tests.** `TestDrainedLogNodeReplacesAFaultyOwner`, with an owner that has no bucket, is unreachable or is stalled, and `TestDrainMovesTheLogsToANodeThatHasRecovered`.

**Cost.** The drained node keeps the logs for 10 minutes, also if the other one recovers. If it stops in that time, the logs move as after a crash.
