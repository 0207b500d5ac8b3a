# BUG-647: a distant client of a released proxy starved

**Finder.** An independent tester (a model) of the order of writes.

**Symptom.** Beside current owners, upserts of a hot key through a proxy of a3fa6a5 failed at a round trip of 150 ms. No release had this fault.

**Cause.** The fix of [BUG-631](bug-630-reservation-queues.md) ended those proxies' reservations after 100 ms, before their next attempt.

**Fix.** After three conflicts, which those proxies state in the request, a reservation lasts 1 s.

**Test.** `TestHotKeyDoesNotStarveADistantClientOfAReleasedProxy` fails without the fix.

**Cost.** Such a write takes five attempts, and blocks its keys for 1 s if its proxy then gives up.
