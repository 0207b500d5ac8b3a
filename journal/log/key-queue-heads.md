# A key queue times out its head, not its waiting writes

**Problem.** After 2 s in a queue, a partial upsert ran alone, in case the head's client did not answer its PING. One stall of 3 s made every waiting write do so, and each needed a turn of its own in the log's owner.
The capacity fell from about 700 to 20 calls/s, below the offered 200, so the backlog never drained: 1 of 11,994 calls succeeded in the next minute (BUG-2305).

**Invariant.** A longer queue never lowers the throughput.

| Option | Result in the simulation of `keyqueue_stall_test.go` |
| --- | --- |
| Waiting writes time out (0.6.0) | 3,268 to 3,334 of 3,334 late calls fail after a stall of 3 or 13 s. With turns of 5 s, 268 of 300 fail without any stall. |
| The head times out after 2 s, and any running head may take the waiting writes | None fails after a stall. With turns of 5 s, 14 of 300 fail: a head arrives every 2 s and leaves every 5 s. |
| The same, with the timeout multiplied by the running heads | None fails in either. Chosen. |

The prototype let only the current head take writes. That was dropped by reading: where a token and a read take over 2 s, no head would ever combine anything.

A growing timeout would let eight calls of one silent client hold the key for a minute. So the head that follows a timeout is the newest write, whose client was heard last. It combines the older ones, and skips a silent one after 50 ms.
Otherwise the oldest write is next, unless it has under 2 s left: a head's deadline also ends its chain.

**Result.** On real processes, one run each, at 200 calls/s: 3,013 of 3,013 calls succeeded from 25 s after a bucket outage, and 3,004 of 3,004 after a client lost its network. The median was 0.08 s, as before the fault.

**Cost.** One timer per head, in place of one per waiting write.

**Remains.** Writes that join no queue (above 8,192 rows, or stalled REST requests), and overlapping deletes by filter, still take single turns, oldest first.
