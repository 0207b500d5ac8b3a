# BUG-767: a busy Node client never left an isolated proxy

**Finder.** An independent tester (a model) of the fix of BUG-765.

**Symptom.** While one of two proxies was cut off for 100 s, 98% of the calls of three Node clients failed or hung.

**Cause.** A renewal waited for a response that leaves no call open. Hanging calls always overlap.

**Fix.** The eighth consecutive reset, `UNAVAILABLE` or `DEADLINE_EXCEEDED` ends that wait, and the connection gets the ordinary GOAWAY.

**Failed attempt.** At first one failure sufficed. An independent tester (a model) of that version showed that one timed-out query then cut off a running delete by filter, and that frequent timeouts failed stored inserts.

**Test.** `TestRenewalWithIdleGoAwayStopsWaitingWhenSeveralCallsFail`.

**Cost.** After those failures, Node's keepalive can again drop the other open calls, as in BUG-765. A resent write then reports an unknown outcome.

## Health checks and parallel timeouts

| Finder | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| An independent tester (a model) of that fix | A client with a health check every 200 ms stayed. | Every success reset the count. | Only a search, query, insert, upsert or delete does. Such clients then left after 7 and 11 s. | `TestHealthChecksDoNotKeepNodeOnAnIsolatedProxy` |
| A developer (a model) | On a healthy proxy, 16 parallel timeouts cut off 3 of 3 deletes by filter. | They reached the count at once. | The GOAWAY waits for the deletes that run at the eighth failure, and their success resets the count. 3 of 3 then succeeded. | `TestRenewalAfterFailedCallsWaitsOnlyForEarlierLongWrites` |

**Cost.** A client with a hanging delete leaves an isolated proxy only after that delete has failed.
