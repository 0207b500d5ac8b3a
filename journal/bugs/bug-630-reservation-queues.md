# BUG-630: reservations stalled contended keys

This file also covers BUG-631 and BUG-634. The fix of [BUG-101](bug-101-omitted-rows.md) caused all three; no release had them.

**Finder.** An independent tester (a model) of that fix.

| Symptom | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| Concurrent deletes by filter took 2 to 10 s. | Each log ordered reservations by arrival, so two deletes each held one log and waited in the other. | Every log orders dependent writes by their start time. | `TestOlderWriteDoesNotWaitForTheReservationOfAYoungerOne` |
| BUG-631: beside proxies of a3fa6a5, keys were blocked for 2 to 4 s. | Those proxies never end a reservation. | Theirs last 0.1 s. | `TestReservationOfAReleasedProxyEndsEarly` |
| BUG-634: at 100 upserts/s of one key and a round trip of 20 ms, under 1/s succeeded. | Each write invalidated the next one's token, so the queue grew until every call timed out. | A blind write disregards the writes that had their reservation before its token. | `TestHotKeyTakesManyBlindWritesPerRoundTrip` |

The last rule is safe because the client still waited after the token: a write that had reached the owner by then is not one that it sent after abandoning the call.
Every row is still logged. `TestOnlyABlindWriteDisregardsAWriteThatArrivedBeforeItsToken` covers the rule's bounds.

All 1,000 upserts of that case now succeed. `TestDependentWriteSupersedesNothing` now releases the write that it gives up, as a proxy does; its assertions are unchanged.

**Cost.** 8 more bytes per recent key. Clock skew between nodes changes the order in which contended writes proceed, and can delay one by that skew.

**Remaining.** A log owner of a3fa6a5 has no queue, so hot keys can starve the writes of newer proxies until it is restarted.
