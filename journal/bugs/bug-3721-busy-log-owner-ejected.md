# BUG-3721: a log owner that filled its own link to the store was ejected

**Finder.** An independent tester (a model) of the fix of [BUG-2330](bug-2330-owner-with-slow-store.md), which caused it. It is in 0.8.0.

**Symptom.** Four equal log nodes had links of 2 MiB/s. The owner of the busy log was ejected after 8 s, and the log moved to a node that was as slow.

**Cause.** A poll of the cluster record waits in the link behind the node's own chunks, and idle peers have none.

**Fix.** The latency by which a node is judged omits the time until the last PUT has ended that was in flight at the poll's start. The deduction is at most the transfer time of those PUTs at 512 KiB/s, the slowest transfer that the store's client accepts.
So small writes excuse nothing. On a path that delays every request, a poll outlasts the earlier PUTs. The latency that a node's peers are compared with has no deduction, or a busy node would make the idle ones look slow.

| Rejected, by reasoning | Why |
| --- | --- |
| Skip each poll that overlaps a PUT | An owner on a slow path always has one in flight. |
| Deduct all bytes of the period at a fixed rate | A slow path makes chunks large, so it would excuse itself under any heavy load. |

**Tests.** `TestUploadDelayCoversOnlyTheTransferOfEarlierUploads` and `TestWaitForOwnUploadsIsDeductedOnlyFromTheLowStoreLatency`. The tester's script had one ejection on 0.8.0, and none in two runs with the fix.
With 2.5 s per request, the case of BUG-2330 still ends with the slow node ejected. So does a variant with writes of 512 KiB, at 2.5 s and at 0.5 s.

**Cost.** One allocation and two locks per PUT. A link that the node fills with downloads, or with paced uploads, still counts as slow.
