# BUG-506: a heavy seed failed on liveness

**Finder.** A run of `verify --heavy --secure --seed 253570635`, with race-built servers at a load average of 330.

**Symptom.** A `liveness` violation. Its history was not available, so the seed was run again, before `flush-stall` changed its faults. The host had 32 cores and other load.

| Servers | Cores | Result |
| --- | --- | --- |
| Normal | All | Passed. The longest recovery took 6.7 s, of 45 s allowed. |
| Race-built | All | Passed. The longest recovery took 22 s. |
| Race-built | 3, shared | No recovery within 45 s of the first faults. Over 40% of the requests timed out or were refused for overload. |
| Normal | 3, shared | No recovery within 45 s in the conversion stage. One collection refused every write because of compaction debt. |

**Cause.** Most probably a lack of CPU time: the load is open loop, and a recovery needs nine consecutive successful requests. No run broke another rule.

**Fix.** None. The limits are unchanged.

**Remaining.** In the last run, nearly all other requests succeeded, and other collections kept compacting. Why the overloaded shard did not catch up sooner is not established.

**Seed 13.** It seemed to fail more requests than on a3fa6a5. In simultaneous runs, 17.9% failed on the current servers and 17.7% on those of a3fa6a5. In both, nearly nine in ten
failures were refused or broken connections.
