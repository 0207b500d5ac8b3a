# BUG-117: After a lost fence, a paused owner acknowledged a write that was lost

**Finder:** an independent tester (a model) of the documented limits. This file also covers BUG-504.

**Symptom.** An owner was paused and replaced, and its successor's fence was deleted. It resumed and acknowledged an insert that no read returned.
Trimming could cause such a loss: it deleted a fence that a lagging listing showed with a larger size. The test of lagging listings exempted the fence (BUG-504).

**Cause.** One free key proved ownership, however long ago the lease had expired. Trimming trusted the listed size.

**Fix.** A successor stores the log's end above its fence, and becomes active only if the fence has outlasted the predecessor's lease. After its lease has expired, an owner
acknowledges and renews only if the ownership key is unchanged, or if the stored end, a listing, the next key and the trim point show no successor. Trimming
reads the first and last chunk of each page, and every chunk if they are of different terms.

**Failed attempts.** Ending the term at any changed key also ended it after a late write of a deposed candidate. Running the reads after the probe delayed
strong reads in a handover at 250 ms of store latency; they now run beside it.

**Tests.** `TestPausedOwnerNeitherAcknowledgesNorStatesTheEndAfterALostFence`, `TestSuccessorWhoseFenceIsLostDuringItsWaitFencesAgain`,
`TestTrimKeepsAFenceBetweenTwoTermsThatIsListedAsADataChunk`, and `TestOwnerReaderAndTrimmerTolerateAnOutdatedListing` without its exemption.

| Outdated test | Replacement |
| --- | --- |
| `TestLeaseCountsFromTheFirstPutAttempt` expected a fenced owner's late PUT to be acknowledged. | `TestLatePutNeitherAcknowledgesNorRenewsTheLease` |
| `TestLeaseCountsFromTheStartOfAProbe` answered after the previous lease had ended. | It answers before that, with the same assertions. |
| `TestTrimResumesAndRemovesARecreatedChunkWithoutReadingFences` forbade every GET. | It forbids that of a fence, and allows two for each page. |

**Cost.** A takeover from a crashed owner takes one more round trip, and needs a PUT below `shadows/`. A write whose owner is replaced during its PUT more often has an unknown outcome. Not measured.

**Remains.** Owners of earlier releases keep the fault.

## A fence that is lost during its takeover (BUG-640)

A second tester (a model) deleted the fence 80 ms after its PUT. The predecessor, whose lease still held, acknowledged a delete at that key. Replicas had passed the fence, and
returned the row in 10 of 10 Strong reads, also after a flush.

A successor that must outlast a lease now states and reports no end before then, and a read index from the bucket leaves out the last fences
(`TestNoReaderPassesAFenceWhileThePredecessorCanTakeItsKey`). After a crash, readers use the bucket for 1.1 s longer, with one more GET if the end has advanced.

Three tests took the successor's report or stated end as the sign that its wait had begun. They now take its ownership key. `TestOwnerStopsStatingTheEndBeforeItsRelease` ignores the PUT
of the stored end. The tester also showed that no test failed if a lease counted from a PUT's end, so `TestLeaseCountsFromTheFirstPutAttempt` exists again, without a successor.
