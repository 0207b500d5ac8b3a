# BUG-766: in a drain, one slow call of Node delays the others

**Finder.** An independent tester (a model) of the fix of BUG-765.

**State.** Partly fixed. The fix of BUG-765 stays, since that bug duplicated rows.

**Symptom.** Beside a delete of about 4 s, a proxy's restart failed 14 of 266 and 26 of 261 searches with a timeout of 1 s. a3fa6a5 failed none.

**Cause.** A shutdown ignores Node's new streams, and refuses them only when the last open call ends.

**Fix.** While a call from before the shutdown is open, and over 2 s remain, the connection serves reads, inserts and upserts. Other calls are not started: a delete by filter or a flush that starts late could be cut off
at the end of the drain. They are refused with the GOAWAY, so the SDK repeats them on another connection.

Beside a delete of 2 s, 12 of 221 searches failed before the fix, and none of 455 after it. Every insert was stored once.

**Tests.** `TestShutdownServesShortCallsBesideAnEarlierCallAndRefusesTheOthers` and `TestShortCallsDoNotProlongAShutdown`.

**Cost.** An insert or upsert that starts late has as little as 2 s before the drain ends its connection.

**Remains.** Deletes and catalog changes still wait (`TestKnownBugShutdownWithIdleGoAwayDelaysLaterCalls`). Serving a delete by key is left to try; the transport would have to decode its filter first.
