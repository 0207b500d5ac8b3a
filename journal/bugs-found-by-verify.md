# Bugs found by `segue-dev verify`

The checker was written from the promises and the user documentation, before its author read the server code.

## In the servers

| Seed | Symptom | Cause | Fix and test |
| --- | --- | --- | --- |
| 106 | `collections/17/record` was still unreferenced 90 s after the load had ended. | A leader was killed during a restore, and its PUT arrived 7.8 s later, after its successor's only sweep. The next sweep was 10 minutes away. Data files had the same gap: one listing 2 s after a failed task, then 10 minutes. | After a new term, a failed task or a deleted collection, the delay between listings doubles from 2 s. `TestObjectsThatArriveAfterAListingAreDeleted` |

## Open

| Seed | Symptom | Likely cause |
| --- | --- | --- |
| 490059619 | No recovery within 45 s after every process restarted with an empty cache on a slow store, and no conversion within 3 minutes. No wrong answer. | The run had about 110 shards and 1,442 untrimmed chunks, and shared 8 cores with about 10 other clusters and builds. The goroutine dump of a query node shows 42 concurrent ranged reads: each replica reads the log's chunks from the bucket by itself, so a cold start costs replicas × chunks requests, and the owners' probes timed out meanwhile. Reading each chunk once per node should remove that; it has not been tried. |
| No faults | One of 3,150 reads was refused as overload at 80 reads per second. | The proxy weighs a read by its largest possible result, which is up to 101 of 1,024 for a query without a limit, however few rows match. |

## In the checker

| Seeds | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 101, 108 | The conversion stage timed out, although every segment was version 2. | The workload restored a generation-1 snapshot every few seconds, and each restore's files outlived it by the 10 s grace period. The bucket really had old files at all times, so `converted` was rightly false. | Restores continue for the first tenth of the run's duration in that stage, and then wait until `converted`. The timeout and the final check of the bucket are unchanged. |

## Defects that the first checker missed

Of 14 deliberately broken builds, 11 were reported on their first seed. Three survived 2 or 3 seeds:

| Defect | Why it survived | Change |
| --- | --- | --- |
| A replica ignores its staleness | A partitioned query node also loses its coordinator, which routes around it well within 5 s. | The `isolation` fault pauses the coordinators during the partition. |
| The owner applies a retry twice | A second application is visible only if another write to the key lands between the two. The 12 closed-loop writers all blocked on the partitioned proxy within a second. | The clients are open loop, and `isolation` begins while the store is paused, so that writes are in flight. Holding one log PUT instead did not expose the defect, probably because the owner hedges it. |
| A strong read waits for one chunk too few | Not established. The owner pushes a chunk before it answers the read index, so the chunk has probably always arrived. | The defect was replaced by a coarser one, which skips the read index. `TestStrongReadSeesAWriteThatWasNotPushed` covers the wait itself. |

With these changes, each of the three is reported on its first seed.

The first split thresholds (700 to 2,000 rows) gave 1 to 11 splits in the three runs that were counted. They are now 400 to
1,200 rows.

## Design of the check

A bounded read is a linearizable read whose interval starts 5 s earlier. Hundreds of such intervals overlap on a hot key, and
Porcupine's search is exponential in overlapping operations, so each key is reduced first:

- A put and all the reads that returned it become at most two operations.
- An unknown put that no read returned is dropped.
- An unknown delete becomes a counter in the model's state.
- An absent read that other absent reads imply is dropped.

`TestCheckAgreesWithUnreducedSearch` compares the verdicts with those of a plain register on 30,000 random histories.

This is stricter than promise P3 in one way: a write that one read has returned must be reflected by every later strong read,
even before it is acknowledged.
