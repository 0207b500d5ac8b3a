# BUG-2305: after a stall, partial upserts of shared rows never recovered

**Finder.** An independent tester (a model) of the log.

**Symptom.** After a bucket outage of 3 s, or one client's loss of its network, nearly every partial upsert of a shared row timed out, for as long as the clients kept their rate.

**Cause.** A write that had waited 2 s left its queue and ran alone, which cut the capacity below the offered load.

**Fix and cost.** [The head times out instead](../log/key-queue-heads.md).

**Tests.** `TestHotKeyRecoversFromAStallWithinTwoDeadlines` and the others of `keyqueue_stall_test.go`.
