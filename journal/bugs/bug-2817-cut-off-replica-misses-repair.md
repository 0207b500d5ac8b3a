# BUG-2817: a replica that reached only the bucket kept the writes that a repair had lost

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** It kept serving them, also to strong reads, until it reached the leader. Shown in a package test.

**Cause.** Only the owner's refusal and the leader's directive [made it reload](bug-218-gap-taken-for-end.md), and its read indexes came from the bucket.

**Fix.** While a replica has had no read index from its owner at two polls, the node reads the directory each second. A repair raises its revision, and the node then reads the repair marks of its collections.
The later record replaces that in the node's last directive. Otherwise the replica would reload with the old mark, and do so again at each poll.

**Test.** `TestReplicaThatReachesOnlyTheBucketDiscardsAChunkThatARepairHasLost`.

**Cost.** One GET per second on such a node, and one per collection at each change of the directory.

**Remains.** The time until that poll ends, and a process that is paused for the whole repair and then reaches the owner but no leader. The mark in each read index would close both; there was no time for that change of the protocol.
A node whose bucket is replaced serves for 5 s more, which only a GET for each read would prevent.
