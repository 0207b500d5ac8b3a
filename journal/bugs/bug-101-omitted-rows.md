# BUG-101: an acknowledged row was omitted in favour of an abandoned write

**Finder.** Independent testers (models) of client histories and of the log.

**Symptom.** After a timed-out upsert, 51 of 293 acknowledged deletes by filter left the row. Concurrent upserts of two keys left one row of each request.

**Cause.** The owner took every blind write that it had admitted after a request's token for a later one, and the proxy omitted that row and reported success.
That write can have been sent and abandoned before the request began. An omitted key was not recorded either, so two requests could each precede the other.

**Fix.** No row is omitted. Any write of a key since the token is a conflict, also when a released owner answers `SUPERSEDED`, and the proxy starts again with a
token, a PING and all rows. Reservations, queued per key, now keep hot keys from starving a write. A proxy that gives up releases its reservation with an empty
append, which no owner logs.

**Rejected.** Omitting only whole requests still loses writes. Dropping cancelled attempts from a batch only narrows the window.

**Tests.** `TestAbandonedAttemptThatArrivesDuringALaterDeleteDoesNotReplaceIt` and `TestWritesOfAReservedKeyAreLoggedInTheOrderOfTheirArrival` fail on a3fa6a5.
These tests asserted omission, and were replaced:

| Old | New |
| --- | --- |
| `TestAdmittedBlindWriteSupersedesBeforeItIsLogged` | `TestAdmittedWriteConflictsBeforeItIsLogged` |
| `TestAppendWithoutRowsFailsWithTheWriteThatSupersededThem` | `TestTokenOfAnotherTermConflicts` |
| `TestAppendWithoutRowsAddsNoOlderRecordVersion` | `TestAppendWithoutRowsLogsNothing` |
| `TestAppendWithoutRowsIsDeduplicatedAfterATakeover` | `TestAppendAfterAConflictIsDeduplicatedAfterATakeover` |
| `TestSupersededRequestReservesItsOtherKeysUntilItsResendOrATimeout` | `TestWritesOfAReservedKeyAreLoggedInTheOrderOfTheirArrival`, `TestReservationEndsAfterItsTimeout` |
| `TestSupersededRowsAreOmittedAcrossTheShardsOfALog` | `TestSupersededOutcomeOfAReleasedOwnerIsAConflict` |
| `TestEvictionBySizeRefusesAnOlderToken`, `TestEachTokenPrecedesItsPingAndItsReadAndCoversAllRows` | The same names, without the omitting steps |
| `TestDeleteAfterAReadKeepsARowThatWasReplacedSince` | The same name. Its read now applies the filter, and it checks the count. |

**Cost.** None without contention. A contended write takes about three attempts; [a later fix](bug-630-reservation-queues.md) lets them overlap. A paused proxy can stall such a key for 4 s.

**Remaining.** Omission continues while both the proxy and the owner run a3fa6a5. Restart the owners first: a released one has no queue.
