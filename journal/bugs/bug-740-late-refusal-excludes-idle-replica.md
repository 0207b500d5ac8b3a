# BUG-740: a late refusal of an earlier read excluded an idle replica

**Finder.** A review of the changed tests by a model.

**Symptom.** A read that one replica had refused failed with `UNAVAILABLE`, although another replica was idle. `TestNoReadIsRefusedWhileOneReplicaIsIdle` showed it now and then on a
loaded host, until ca5dec1 made the test wait for late refusals. It was not reproduced on a cluster.

**Cause.** The fix of [BUG-603](bug-603-retries-sustain-an-overload.md) skips a replica that has refused another read meanwhile, and dated that refusal by its arrival. A refusal can arrive
after the overload has ended.

**Fix.** A refusal is dated by the admission of its read. A replica is skipped only if it has refused a read that began after the refused call.

**Tests.** `TestLateRefusalOfAnEarlierReadExcludesNoReplica` failed without the fix. `TestNoReadIsRefusedWhileOneReplicaIsIdle` is again that of a3fa6a5.

**Cost.** In an overload, a refused read more often asks a second replica.
