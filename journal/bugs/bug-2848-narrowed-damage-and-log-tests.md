# BUG-2848: the damage matrix and the log tests were narrowed

**Finder.** A review of the tests' history, by a model.

**Symptom.** The damage matrix skipped the chunks that have only delivery notices, and had no idempotency key. Four takeover tests deleted the successor's claim, and others failed each PUT of a chunk's copy, so they tested only the earlier protocol.

**Fix of the matrix.** Its log now has a chunk of notices and the chunk of a keyed insert, and each meets the three faults. After each of the 48 recoveries, the test deletes the keyed row and resends the insert, which must not restore the row.
After a `repair`, the resend may report an unknown outcome ([BUG-803](bug-803-replay-after-a-repair-is-dropped.md)). The test fails if the resend has another key.

**Fix of the log tests.** The four run with and without the claim, and seven others with and without copies. The earlier mode keeps its assertions. With copies, `repair` must save the rows that it otherwise reports as lost.
In a build that ignores claims and repairs from no copy, the new mode of five of the eleven fails.

No new case found a defect in the servers.

| Not restored | Reason |
| --- | --- |
| Two tests in which no write may be acknowledged until the end is stored | A copy rightly acknowledges it. `TestStalledStoredEndStallsNoAppend` has that mode. |
| `TestStoredEndsOfALongLogOverwriteNoKeyWithoutBound` | It passed once with copies, in 7 s. Copies only make the PUTs that it bounds rarer. |
| The matrix leaves a damaged chunk's copy intact, and resends no write without a key | `TestKeyedResendAcrossARepairWithALossWritesNothing` damages both. |
| The Kubernetes test accepts a reset at its end, and the rollback test waits for fewer keys | The review judged both harmless. They were not examined again. |

**Cost.** Six more clusters of 9 s each, four at a time in each generation, and 2 s for the notice. About 6 s in the log's tests.
