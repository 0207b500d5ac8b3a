# BUG-2821: one stalled server of the store stalls every log

**Finder.** [The first runs with 250 million rows](../measurements/250-million-rows.md), and again [the full-size run of 0.8.0](../measurements/where-the-time-goes-in-0.8.0.md).

**Symptom.** One of 20 stores stalled on its disk. All four logs waited 5.4 to 6.7 s for one PUT each, and writes stalled for 9.9 s. None failed. In the earlier run, a stall of 9.8 s failed 899.

**Cause.** A chunk's sequence determines its key, and the key its server, so each busy log soon has a chunk on the stalled one. `bucketLog.createChunk` sends its hedge and its retries to the same key. Chunks are acknowledged in order, so all later writes of the log wait.

The test showed a second key with that effect. The stored end replaces a slow [copy](../log/chunk-copies.md), but `checkUnacknowledgedChunks` first reads the copy's key to rule out a claim, and that GET waits for the same server.

**Open. Left to try.** Accept two copies under other prefixes in place of a slow chunk, and continue. Claims already stop a successor from fencing at a sequence that has a copy, once all nodes run 0.6.0 or later. Readers, recovery and trimming would have to look for the further copy.
A stalled copy also needs a claim that is stored under more than one key.

**Test.** `TestKnownBugOneStalledKeyStallsItsLog` is an expected failure. Each request for the key of one chunk, or of its copy, stalls for 6 s, and two appends then take 6 s. It also requires that they succeed and are stored once.
`TestStalledKeyOfAnotherLogDelaysNoAppend` passes the same check with a key that the log does not use.
