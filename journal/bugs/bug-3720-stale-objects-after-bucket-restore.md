# BUG-3720: objects from before a bucket restore let a resend apply twice

**Finder.** An independent tester (a model) suspected it of the aged ends. A developer (a model) confirmed that, and found the checkpoints.

**Symptom.** A restore returned a log to an earlier end, and left newer objects under `trim/`. The log used those sequences again, and its owner crashed.

- A stale checkpoint kept the new one from being created. The successor lacked the request IDs of 256 chunks, and applied their resends again.
- A stale aged end made a lost chunk look expired, so its resends were accepted. `readAgedEnds` ignored such an end only until the log had passed it.

**Cause.** Both objects name chunks by sequence alone.

**Fix.** The start that consumes an operator's [acceptance](../../docs/operations/operations.md#move-or-restore-the-bucket) first deletes both kinds, which are optional. No log has an owner then.

| Rejected | Why |
| --- | --- |
| Each term resets the objects above its fence | It adds requests to every takeover, and either races with the term's writes or delays them. |
| The owner's nonce in each object | It needs new formats, and the chunk that would confirm the nonce can be the lost one. |

**Test.** `TestAcceptanceOfABucketDeletesItsAgedEndsAndCheckpoints`. On real processes with two stale checkpoints, 0.8.0 applied 512 of 1,100 keyed resends twice, and the fix none. The stale aged end was shown only in the simulation.

**Second fix.** An independent tester (a model) of the fix showed that newer request archives remained too. They acknowledged all 40 repeated writes that the restore had discarded, and stored no row; so did 0.8.0.
That start now also deletes each archive that ends above both the stored end and the trim point of its log. The others describe chunks that the bucket has had, and a mere move must keep them.
`TestOnlyArchivesAboveTheEndOfTheirLogAreDiscarded` checks the rule, and the tester's script now finds every row.

**Cost.** Four listings and the DELETEs, once per acceptance. The first takeover then reads the index of each untrimmed chunk.

**Limits.** The first start after the restore needs this release. A restore that skips the acceptance is not covered.
