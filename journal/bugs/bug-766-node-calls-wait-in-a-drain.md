# BUG-766: in a drain, one slow call of Node delays the others

**Finder.** An independent tester (a model) of the fix of BUG-765.

**State.** Partly fixed. The fix of BUG-765 stays, since that bug duplicated rows.

**Symptom.** Beside a delete of about 4 s, a proxy's restart failed 14 of 266 and 26 of 261 searches with a timeout of 1 s. a3fa6a5 failed none.

**Cause.** A shutdown ignores Node's new streams, and refuses them only when the last open call ends.

**Fix.** While a call from before the shutdown is open, and over 2 s remain, the connection serves reads, inserts and upserts. Other calls are not started: a delete by filter or a flush that starts late could be cut off
at the end of the drain. They are refused with the GOAWAY, so the SDK repeats them on another connection.

Beside a delete of 2 s, 12 of 221 searches failed before the fix, and none of 455 after it. Every insert was stored once.

**Tests.** `TestShutdownServesShortCallsBesideAnEarlierCallAndRefusesTheOthers` and `TestShortCallsDoNotProlongAShutdown`.

**Deletes by key** are served too. A delete starts, and its handler defers the stream before any read or write if the filter is more than a list of keys. That reorders no write that the client has awaited or abandoned:
a deferred stream never runs on this proxy, and a served one has the usual condition. Only concurrent calls, which have no order, can overtake each other.

Beside a delete of over 2 s, 8 of 200 deletes by key with a timeout of 1 s failed before, and none of 400 after. All 80 deferred or ordinary deletes by filter succeeded, also with `maxRetries: 0`.
The tests are `TestShutdownServesNodeDeletesByKeyAndDefersThoseByFilter` and `TestLongCallIsDeferredOnlyIfItHasBegunDuringAShutdown`.

**Cost.** A write that starts late has as little as 2 s before the drain ends its connection.

**Long calls.** That rule dates from a drain of 8 s. [Since it lasts up to a minute](bug-822-drain-interrupts-slow-calls.md), any call starts while over 30 s remain, and the connection serves others beside it
(`TestShutdownWithEnoughTimeServesLongCallsAndTheCallsBesideThem`). Long calls that always overlap now delay a restart by those 30 s. The run with Node was not repeated.

**Deadlines.** A call whose own deadline precedes the drain's end always starts beside an earlier one, since the drain cannot interrupt it (`TestShutdownStartsEachCallWhoseDeadlinePrecedesItsEnd`).
So the wait for a long call no longer uses up a whole timeout. Overlapping long calls with Node's default of 15 s can delay a restart by 15 s more. This was not run with Node.

**Remains.** In a drain's last 30 s, deletes by filter and catalog changes with a later deadline or none still wait. Starting them could interrupt them, and a refusal before the GOAWAY returns to the same connection (`TestKnownBugShutdownWithIdleGoAwayDelaysLaterCalls`).
