# Nodes that run and do no work

**Problem.** A node lost its work only if it was silent, unreachable, without the bucket, or slow to answer the leader. Testers found four faults that pass all of those, and two in which the last rule blamed the wrong node:
[BUG-2325](../bugs/bug-2325-stalled-query-disk.md), [2326](../bugs/bug-2326-stalled-worker-disk.md), [2327](../bugs/bug-2327-stalled-log-reader.md), [2330](../bugs/bug-2330-owner-with-slow-store.md),
[2331](../bugs/bug-2331-slow-leader-ejects-healthy-nodes.md) and [2332](../bugs/bug-2332-busy-log-moves-back-and-forth.md). Only the chosen options were built; the others were rejected by reasoning.

## A stalled disk

| Option | Result |
| --- | --- |
| Cancel a task without progress | Training and a wait for the budget transfer nothing for minutes, so each phase would need its own signal. It names no cause. |
| Time every cache operation | It misses page faults, and an idle node would get work before its fault shows. |
| Create a file and `fsync` it | On ext4 that waits for the journal, and so for other files' data. A healthy node that downloads gigabytes could be blamed. |
| Overwrite one byte with `O_DSYNC` | Chosen. It reaches the device, and allocates nothing. An error is no stall: the cache then uses memory. |

The probe's age is counted in ticks, so a process that was paused reports no stall.

## A slow path to the store

| Option | Result |
| --- | --- |
| The latency of chunk PUTs | It depends on their size, and a node without logs has none, so it could neither be compared nor be readmitted. |
| A probe PUT on every log node | Two paid requests per sample, for the one case in which small reads are fast. |
| The poll of the cluster record | Chosen. Every node already makes it every 2 s. |

With the same quantile on both sides, the first node to notice a slow store, and the last to notice its recovery, would be ejected. So a node's minimum of 4 is compared with its peers' second highest of 12.
After a slowness of the whole store, a single slow node is therefore found up to 22 s later.

## A slow observer

The upper median would never eject one of two. A leader that resigns when it is slow would loop if etcd is the slow part. The leader's round trip to etcd is a lower bound for the peers' median instead.
It uses the median of its samples, and a node the second lowest, so that a common delay shows in it first and last.

## A log that makes its owner slow

| Option | Result |
| --- | --- |
| Compare only owners with a similar load | One busy log has no peer, so a slow machine under it would never be found. |
| Never eject a successor that is slow too | A short delay of one owner would hide a lasting one of the next for good. |
| Let every later owner be as slow | A weak machine that is fast while idle would get the log back for balance, and keep it. |
| A hold that excludes the ejected node, and doubles | Chosen. |

In a simulated hour with two nodes, a log that slows each owner stays for 2, 4, 8, 16 and 16 minutes.
