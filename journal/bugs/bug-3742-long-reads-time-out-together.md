# BUG-3742: long reads that each fit their timeout all timed out together

**Finder.** A developer (a model), with [BUG-3741](bug-3741-burst-of-growing-calls-has-no-success.md).

**Symptom.** 200 clients repeated a hybrid search with a timeout of twice its duration alone (3.2 s), on two query nodes with one core. None succeeded in 25 s.

**Cause.** A node shares each core equally between up to four preempted reads of a class. So under overload, a read of over a quarter of its timeout never finishes. Admission does not notice, because it knows only the cost of reads that have ended.

| Option | Verdict |
| --- | --- |
| Run long reads strictly in order | Rejected: one read that will time out would take all later long ones with it. |
| Take the cost of a timed-out read as the mean | Rejected by reading: one such read would get cheap scans refused, and the first burst would still fail. |
| **A larger share for the earliest deadline** | Built (8adbb096), and reverted |

**Attempt.** A read that has used a sixteenth of its timeout passes two of three turns to such a read with an earlier deadline. Nothing changes for shorter reads, or while a collection has one long read.

**Result.** 5 searches succeeded in that run (one run each, at a load average near 100). The table has a simulation of 30 clients on one core, which is far from efficient for the longest reads.

| Cost, as a part of the timeout | 1/2 | 1/3 | 1/4 | 1/8 | 1/16 | 1/32 |
| --- | --- | --- | --- | --- | --- | --- |
| Finished reads, in percent of the capacity | 22 | 30 | 45 | 62 | 78 | 100 |

**Cost.** Beside an earlier read that times out on the same core, a read finishes if it needs a quarter of its timeout; before, it could need half. A read of over about 60% of its timeout still needs a core to itself.

**Why it is reverted.** An independent tester (a model) ran a count of 3.3 s with a timeout of 8 s, while another client repeated it with one of 1 s. Each repeat had the earliest deadline again, so 6 of 6 counts failed, and none in 0.8.0.
In the tester's bursts of 8 reads, 2, 2 and 2 finished, against 1, 4 and 0 without it. The order of arrival, instead of the deadline, was not tried.

**Tests.** `TestKnownBugBurstOfLongScansTimesOutAsAWhole` is an expected failure. `TestLongScanFinishesBesideAnEarlierOneThatTimesOut` guards against the attempt's cost.
