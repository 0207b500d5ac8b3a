# BUG-1140: a paused owner acknowledged a chunk that was lost before its stored end

**Finder.** The model of the [chunk copies](../log/chunk-copies.md#the-model).

**Symptom.** An owner was paused between a chunk's PUT and that of the stored end. The bucket lost the chunk, and a successor wrote its fence at that key. The owner resumed, found the stored end high enough, and acknowledged a write that no read returned.
Reproduced in a package test.

**Fix.** If a chunk has waited for longer than a lease, its copy does not count, and the owner reads its key after it has stored the end. Another owner's object there ends the term. The check after an expired lease reads that key too.

**Failed attempt.** Counting the wait from the start of the chunk's PUT added two round trips to each write on a store with a latency of 4.9 s, which then timed out.

**Test.** `TestPausedOwnerAcknowledgesNoLostChunkWhoseKeyASuccessorHasTaken`.

**Cost.** One GET for a chunk whose acknowledgement follows its PUT by over 1 s.

## Second fix: claims

**Symptom.** A successor found the end n. The owner then wrote chunk n and acknowledged it, and the bucket lost it before the successor's fence took its key. The loss could also precede the search, if the copy or the stored end followed it.
The model had excluded every loss during a search.

**Wrong guess.** This entry said that only a third round trip for every write would show the loss. That round trip would not even suffice: the loss can follow it.

| Option | Verdict |
| --- | --- |
| The successor looks for a copy after its fence | Each fenced owner leaves such a copy, so it proves no loss. |
| It then replaces its fence with that copy | That PUT can arrive after a third owner has become active. |
| It logs the copy's records again | A replica can have them at both positions. |
| It reads the stored end after its fence | If it crashes in between, its successor finds a consistent log. |
| It first creates a claim at the copy's key, and then reads the stored end | Chosen. |

**Fix.** The copy's PUT was already conditional, so either the copy or the claim takes that key. A successor that finds the copy restores the chunk. An owner without a stored copy reads the key after it has stored the end, and a claim ends
its term. Each side writes before it reads, so one of them sees the other, whatever the delays. A handover needs no claim, since the predecessor has written its last chunk.

**Tests.** `TestNoFenceHidesAnAcknowledgedChunkThatIsLostDuringTheTakeover` loses the chunk before each request of a takeover in turn; 45 of its 56 cases fail without the fix. The model now loses chunks during the successor's search, and needs each of the three new rules.

Four tests let an owner write beside a stalled takeover. They now delete the claim, as for an owner of an earlier release, and keep their assertions. One lets the claim's GET succeed, and two count one more request.

**Cost.** One round trip in a takeover after a crash. One GET before the acknowledgement of a chunk above 512 KiB, or of one whose copy is 100 ms late. A successor that fails after its claim costs the owner its term, as its fence would.

One pymilvus client inserted 750 KiB at a time, at the emulator's S3 latency. Its mean latency in three pairs of runs:

| | Before, ms | After, ms |
| --- | --- | --- |
| The GET's hedge starts after 100 ms | 88, 89, 91 | 115, 113, 124 |
| It starts at once (chosen) | 84, 97, 97 | 105, 111, 115 |

That cost could be avoided if a successor also changed the ETags of both end counters: the owner would then read the claim only after a conflict. It was not built.

**Remains.** A takeover by or from a release before 0.6.0. A replica can also keep the rows of a lost chunk that was never acknowledged, until the next flush.

## Third fix: nodes that read no copies

**Symptom.** A node before 0.5.0 missed the loss of a crashed owner's last 2 s, which only copies covered.

**Fix.** An owner acknowledges by a copy only while its directive states that every node reads copies. It still writes them, so a current successor restores the chunk. The model already has this execution, as a copy that is overdue.
An earlier leader states nothing, and may itself be such a node. A listing of etcd by each owner would avoid the cost under 0.5.0 and 0.6.0; it was rejected by reasoning, since it grows with the product of owners and nodes.

**Tests.** `TestStoredEndPrecedesEachAcknowledgementBesideANodeWithoutCopies` and `TestLogNodesLearnWhetherEveryNodeReadsChunkCopies`.

**Cost.** Each write takes two PUTs in sequence under a leader before 0.7.0, or beside such a node. Not measured again; the [entry on copies](../log/chunk-copies.md) has the figures of that design.

**Regression, and its fix.** An independent tester (a model) of the fixes measured that cost in a plain restart from 0.6.0, on a store that takes one PUT per key and second: the median write rose from 25 ms to over 1 s.
The directive now states the opposite, that such a node exists. An earlier leader states nothing, so its owners acknowledge as 0.6.0 does. Only the tester's script shows this regression.

**Remains.** The time under an earlier leader, the 2 s before the directive arrives, and the takeover above (`TestKnownBugFenceOfAnEarlierReleaseHidesALostChunk`).
