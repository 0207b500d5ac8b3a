# BUG-2828: failed logins delayed other users, revealed names, and were not logged

**Finder.** A review (by a model) of the known limits, by reading. An independent tester (a model) of the release 0.6.0 then showed it on a cluster.

**Symptom.** 48 clients with an outdated password delayed another user's first login by 4.7 s. A refusal took 100 ms for a known name, and 14 to 18 ms for an unknown one.

**Cause.** Each attempt waited in one queue for its own bcrypt comparison, which an unknown name skipped.

**Fix.** Equal attempts share one comparison and its result. Users and hosts take turns, a failed check takes 250 ms for any name, and failures are counted and logged. See [the design](../protocol/failed-logins.md).

**Test.** `login_test.go`.

**Cost.** The first login with a password that another proxy has just stored takes 250 ms longer.
