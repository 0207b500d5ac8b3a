# BUG-2815: a replica keeps the write of a lost chunk

**Finder.** An independent tester (a model) of the documented limits.

**Symptom.** Strong counts without a write alternated between 8 and 11.

**Cause.** Replicas read a chunk before its acknowledgement. The bucket lost it during a takeover, and the successor's fence took its key. `Follow` tracked only sequences. With two lost chunks, a replica would also have skipped the successor's first acknowledged one.

**Fix.** Each push, tail read and read index has the sequence of its owner's fence, and a read of the bucket reports the fences that it passes. A follower that has received the chunk at a stated fence, but not as a fence, gets `ReplacedError`, and its replica loads again. The existing field `fence_sequence` could not be used: 0.6.0 sets it only in some batches, which would reload replicas without need. Comparing only the follower's own records misses the skipped chunk. Publishing later does not suffice, since readers also read the bucket.

**Test.** `TestFollowerLearnsThatAFenceHasReplacedItsLastChunks`, `TestFenceThatAFollowerHasReadFromTheBucketReplacesNothing`.

**Cost.** A few bytes per push. **Remains:** the unacknowledged write is visible until the new owner answers the replica. The replacement goes unnoticed if that owner is of 0.6.0, or never reaches the replica before the next takeover.
