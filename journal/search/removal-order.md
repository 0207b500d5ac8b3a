# Removals are ordered with a replica's log

## Problem

A dropped partition, a TTL and the expiry cutoff are in the collection's record, and have no log position. A replica applied them on arrival. One that lagged by 2 s therefore
removed rows that an acknowledged upsert had moved out of the partition, and answered a quarter of the reads with a count of 0 ([BUG-2201](../bugs/bug-2201-drop-ahead-of-the-log.md)).

## Decision

1. A record's fields apply at once, with the partitions and the `RowRemoval` of the last *confirmed* record.
2. One goroutine takes the newest record, waits for a new read index, and confirms that record. A record with the removals and the TTL of the confirmed one needs no read index.
3. A read whose epoch exceeds the confirmed one is refused. The proxy repeats it with the same epoch, so it gets an answer.
4. Flushes and merges omit removed rows from their files. From the start of a load, all reads are refused until the removal revision of the load's record is confirmed.

Step 4 uses the record, and not `Segment.removal_revision`, because a rewrite that removes every row leaves no segment.

## Rejected options

| Option | Why |
| --- | --- |
| A drop as a log record | 0.6.0 cannot decode it. |
| Delay the whole record, or the load | A log record below the read index can need the new field, and a replica with a full tail needs the load. Both deadlock. |
| Refuse reads until the newest record is confirmed | With drops every 0.4 s and a lag of 1 s, no read is answered. `TestLaggingReplicaAnswersWhileDropsFollowEachOther` covers that. |

## Cost

One read index per replica and removal. A lagging replica refuses the reads of a new epoch for up to twice its lag. A write that overlaps the drop call can still be ordered on either side.
