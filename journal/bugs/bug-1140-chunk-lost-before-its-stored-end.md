# BUG-1140: a paused owner acknowledged a chunk that was lost before its stored end

**Finder.** The model of the [chunk copies](../log/chunk-copies.md#the-model).

**Symptom.** An owner was paused between a chunk's PUT and that of the stored end. The bucket lost the chunk, and a successor wrote its fence at that key. The owner resumed, found the stored end high enough, and acknowledged a write that no read returned.
Reproduced in a package test.

**Fix.** If a chunk has waited for longer than a lease, its copy does not count, and the owner reads its key after it has stored the end. Another owner's object there ends the term. The check after an expired lease reads that key too.

**Failed attempt.** Counting the wait from the start of the chunk's PUT added two round trips to each write on a store with a latency of 4.9 s, which then timed out.

**Test.** `TestPausedOwnerAcknowledgesNoLostChunkWhoseKeyASuccessorHasTaken`.

**Cost.** One GET for a chunk whose acknowledgement follows its PUT by over 1 s.

**Remains.** The bucket loses a chunk before its acknowledgement, and that acknowledgement falls within a takeover. Only a third round trip for every write would show it. Owners of earlier releases keep the whole fault.
