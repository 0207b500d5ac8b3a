# BUG-2821: one stalled server of the store stalls every log

**Finder.** [The first runs with 250 million rows](../measurements/250-million-rows.md), and again [the full-size run of 0.8.0](../measurements/where-the-time-goes-in-0.8.0.md).

**Symptom.** One of 20 stores stalled on its disk. All four logs waited 5.4 to 6.7 s for one PUT each, and writes stalled for 9.9 s. None failed. In the earlier run, a stall of 9.8 s failed 899.

**Cause.** A chunk's sequence determines its key, and the key its server, so each busy log soon has a chunk on the stalled one. `bucketLog.createChunk` sends its hedge and its retries to the same key. Chunks are acknowledged in order, so all later writes of the log wait.

The test showed a second key with that effect. The stored end replaces a slow [copy](../log/chunk-copies.md), but `checkUnacknowledgedChunks` first reads the copy's key to rule out a claim, and that GET waits for the same server.

**Fixed: a stalled stored end.** Chunks of up to 512 KiB did not need it, but a larger one waited for it, and so did every later write. Such a chunk now gets a copy if it is still unacknowledged after 200 ms plus four times the store's latency.
The rule is unchanged: a copy counts if it has taken its key within 1 s of the chunk. A successor cannot tell a late copy from a slow one, and the readers of 0.6.0 and 0.7.0 do not limit a copy's size (by reading).
`TestStalledStoredEndStallsNoAppend` stalls the counter for 6 s, and each write then takes under 0.5 s. The other tests in `late_copy_test.go` cover a lost chunk, a claimed key, and a store without a stall.
`TestChunkIsNotAcknowledgedByItsCopyWhileAnEarlierOneHasNone` now needs a chunk above 16 MiB for its premise. No cluster has run this stall.

**Cost.** Counted from the code: a goroutine per such chunk, which retains its object until the acknowledgement, and no request unless the stored end is late.

A stalled stored end still stalls a log at a chunk above 16 MiB, at one whose copy cannot arrive within that second, and after 512 chunks.

**Open: the chunk's key and its copy's key.** For the copy, no other read can replace that of the claim. A successor can have claimed the sequence and read the stored end before the chunk existed, and create its fence after the chunk is lost. A second read of the chunk does not
exclude that, and neither does the ownership key, which a successor writes only after its fence. These options were examined by reading, and none was built. An acknowledgement must exclude a successor's fence and reveal a loss. Today that takes the chunk's key *and* its copy's key, so any one stalled key blocks it.

| Option | Verdict |
| --- | --- |
| A second key for claims, of which the owner reads either | It fixes only a stalled copy. With 20 servers and a chunk every 64 ms, a log then meets the stalled one after 1.3 s instead of 0.6 s. Each takeover would wait for one more key. |
| Acknowledge on two copies, and write later chunks past the gap | After a crash of the owner, every release finds a missing chunk below the listed end, and refuses the log until a repair. |
| Acknowledge on two copies, and write only copies until the gap is filled | Released successors would restore them. But the first copy's key is the only one that they claim, so the log stalls again after 20 chunks on average. Chunks above 512 KiB have no copy. |
| Any two of three keys, for chunks, claims and fences alike | It would work. It changes what is acknowledged, and every reader's search for the end, so it needs a new generation. The stored end and the trim point are single keys too. |

**Test.** `TestKnownBugOneStalledKeyStallsItsLog` is an expected failure. Each request for the key of one chunk, or of its copy, stalls for 6 s, and two appends then take 6 s. It also requires that they succeed and are stored once.
`TestStalledKeyOfAnotherLogDelaysNoAppend` passes the same check with a key that the log does not use.
