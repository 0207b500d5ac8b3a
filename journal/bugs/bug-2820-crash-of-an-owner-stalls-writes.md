# BUG-2820: the crash of a log's owner stalls its writes (open)

**Finder.** A developer (a model), in the runs with the loss of a zone.

**Symptom.** Writes stalled for 1.7 to 4.8 s, and some without a key got an unknown outcome. In a later run, one kill stalled them for 1.45 s.

**Cause.** The leader must detect the crash, and the successor must outlast the predecessor's lease, which takes 1.1 s. Until then, the predecessor may still state a read index.

**Open.** No fix was built. A standby that follows the log would not shorten the lease. A shorter lease needs more renewals, and ends reads at shorter pauses.

**Test.** `TestKnownBugCrashOfAnOwnerStallsItsWrites` is an expected failure. With no time for the detection, its write takes 1.3 s.
