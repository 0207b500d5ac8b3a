# Bugs found by `segue-dev verify`

The checker was written from the promises and the user documentation, before its author read the server code.

## In the servers

| Seed | Symptom | Cause | Fix and test |
| --- | --- | --- | --- |
| 106 | `collections/17/record` was still unreferenced 90 s after the load had ended. | A leader was killed during a restore, and its PUT arrived 7.8 s later, after its successor's only sweep. The next sweep was 10 minutes away. Data files had the same gap: one listing 2 s after a failed task, then 10 minutes. | After a new term, a failed task or a deleted collection, the delay between listings doubles from 2 s. `TestObjectsThatArriveAfterAListingAreDeleted` |

## In the checker

| Seeds | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 101, 108 | The conversion stage timed out, although every segment was version 2. | The workload restored a generation-1 snapshot every few seconds, and each restore's files outlived it by the 10 s grace period. The bucket really had old files at all times, so `converted` was rightly false. | Restores continue for the first tenth of the run's duration in that stage, and then wait until `converted`. The timeout and the final check of the bucket are unchanged. |

## Defects that the first checker missed

Of 14 deliberately broken builds, 11 were reported on their first seed. Three survived 2 or 3 seeds:

| Defect | Why it survived | Change |
| --- | --- | --- |
| A replica ignores its staleness | A partitioned query node also loses its coordinator, which routes around it well within 5 s. | The `isolation` fault pauses the coordinators during the partition. |
| The owner applies a retry twice | A second application is visible only if another write to the key lands between the two. The 12 closed-loop writers all blocked on the partitioned proxy within a second. | The clients are open loop, and `isolation` begins while writes are in flight. |
| A strong read waits for one chunk too few | Not established. The owner pushes a chunk before it answers the read index, so the chunk has probably always arrived. | The defect was replaced by a coarser one, which skips the read index. `TestStrongReadSeesAWriteThatWasNotPushed` covers the wait itself. |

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
