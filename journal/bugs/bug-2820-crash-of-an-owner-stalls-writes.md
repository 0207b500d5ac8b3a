# BUG-2820: the crash of a log's owner stalls its writes (open)

**Finder.** A developer (a model), in the runs with the loss of a zone.

**Symptom.** Writes stalled for 1.7 to 4.8 s, and some without a key got an unknown outcome. In a later run, one kill stalled them for 1.45 s.

**Cause.** The leader must detect the crash, and the successor must outlast the predecessor's lease, which takes 1.1 s. Until then, the predecessor may still state a read index.

**Measured.** Six kills of an owner on real processes, with one upsert after each:

| Store | The write | Until the assignment | The takeover | Of that, the lease |
| --- | --- | --- | --- | --- |
| No latency | 1.15 to 1.16 s | 12 to 17 ms | 1.12 to 1.13 s | 1.1 s |
| 15 ms, p99 60 ms | 1.37 to 1.61 s | 47 to 99 ms | 1.30 to 1.38 s | 1.1 s |

So only a shorter wait for the lease would matter. A refused connection or a lost etcd session does not prove that the owner is dead: a firewall causes both, while other readers still get its read index.
The wait already overlaps the validation of the fence, and cannot begin before the fence, since the bucket renews the lease until then.

**Open.** No fix was built. A standby that follows the log would not shorten the lease. A shorter lease needs more renewals, and ends reads at shorter pauses.

**Test.** `TestKnownBugCrashOfAnOwnerStallsItsWrites` is an expected failure. With no time for the detection, its write takes 1.3 s.
