# Restarted replicas overloaded the store

## Problem

The first full `hundreds` run (304 processes, one 32-core host that other jobs kept at a load of about 200) failed 273,057
searches, and its restart took 171 s. No answer was wrong.

An upgrade moves every log, and a new owner's memory began at its fence. The first wave restarted 128 replicas, and each one
replayed about 1,500 unflushed chunks from the bucket: up to 190,000 GETs for the indexes alone. The store's process used 3.8
cores, and one takeover took 7 s. Its log had no read index for that time, so the replicas that were still serving became stale.

The requests grow as replicas times chunks. With 30 replicas in a wave and a minute of log, that is 81,000 index reads, 15 s of
what S3 allows for one prefix. Smaller runs had hidden it.

## Changes

| Change | Effect |
| --- | --- |
| A new owner loads the unflushed chunks once, on the first read that needs them | One GET per chunk instead of one or two per chunk and replica |
| A long read waits for the owner instead of hedging after 250 ms | Without it, the load above is never used |
| The owner remembers each collection's last evicted record | An idle collection's replica skips up to 2,048 index reads |
| A successor waits while its predecessor says that it is releasing | The release had taken 0.9 s, and the wait ended at 0.5 s |
| The end is probed 4 times before the log is listed | A handover no longer makes every follower list the log |
| A background read index waits 700 ms for the owner, not 50 ms | A busy owner no longer sends all followers to the bucket |

They were not measured one by one. `TestSuccessorServesTheUnflushedChunksOfEarlierOwnersFromMemory` shows the first two: the
reader makes no request for a chunk.

## What failed

- A fixed wait of 2 s for the release broke the 4 s bound on a paused owner (4.7 s in simulated time). The predecessor now has to
  answer every 500 ms to extend the wait.
- The first version waited a fixed 8 s for the owner's load. With all 304 processes on 8 cores the load took 13 to 18 s, the
  readers gave up, and the overload returned (51,000 failed searches). The owner now answers "loading", which renews the wait.
  The last row of the table also comes from that run.
- Flushing before a restart was not built. It would not help after a crash, and it adds small segments.
