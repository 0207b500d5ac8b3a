# BUG-2322: a delete by filter never succeeded while other partitions were dropped

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** With two drops per second, a delete whose scan took 3.6 s failed until its timeout of 45 s.

**Cause.** Each drop raises the epoch. A refused hedge then ended the scan, and a refused append discarded its result.

**Fix.** A strong read continues while its first call is pending. The delete keeps the keys of its page across a reload, and reads only those again. With only the second change, the delete still failed. A first page does not continue before its scan has succeeded, because only a strong read confirms the cached settings with which the call was checked.

**Test.** `TestRefusedHedgeEndsAStrongReadOnlyWithoutItsFirstCall` and `TestDeleteByFilterWithoutALoggedPartContinuesUnderALaterEpoch`.

**Cost.** None.
