# BUG-767: a busy Node client never left an isolated proxy

**Finder.** An independent tester (a model) of the fix of BUG-765.

**Symptom.** While one of two proxies was cut off for 100 s, 98% of the calls of three Node clients failed or hung.

**Cause.** A renewal waited for a response that leaves no call open. Hanging calls always overlap.

**Fix.** The eighth consecutive reset, `UNAVAILABLE` or `DEADLINE_EXCEEDED` ends that wait, and the connection gets the ordinary GOAWAY.

**Failed attempt.** At first one failure sufficed. An independent tester (a model) of that version showed that one timed-out query then cut off a running delete by filter, and that frequent timeouts failed stored inserts.

**Test.** `TestRenewalWithIdleGoAwayStopsWaitingWhenSeveralCallsFail`.

**Cost.** After those failures, Node's keepalive can again drop the other open calls, as in BUG-765. A resent write then reports an unknown outcome.

**Remains.** An independent tester (a model) of this version saw, in one run, that a health check every 200 ms keeps resetting the count (`TestKnownBugHealthChecksKeepNodeOnAnIsolatedProxy`).
Ignoring the calls that a proxy answers alone is left to try.
