# BUG-704: equal writes of pymilvus were refused without any fault

The fixes of [BUG-111](bug-111-unkeyed-resends.md) and [BUG-638](bug-638-false-resends.md) caused it; no release had it.

**Finders.** Independent testers (models) of the connectors and of recorded histories.

pymilvus 3 caches schemas for its whole process. So each further dedicated client looks like a reconnected one, and its write is refused if an equal one has no delivery notice.

| Symptom | Cause | Fix | Tests that fail without it |
| --- | --- | --- | --- |
| 18 to 23 of 100 equal inserts of four threads failed. | The notice of the concurrent write had not arrived yet. | The lookup waits for it for up to 1 s. | `TestLookupWaitsForTheNoticeOfAConcurrentEqualWrite` |
| After about 200 jobs that each closed their client, an upsert of every further job failed. | The PING left after the response, and a client closed its connection between them. A draining connection got no PING at all. | The PING leaves in the same write as the end of the response, and waits for no earlier PING of another call. | `TestDeliveryPingIsWrittenTogetherWithTheResponse`, `TestDrainedConnectionGetsTheDeliveryPingOfItsLastCall` |

The testers' scripts then had no failure in 100 inserts, and in two runs of 1,500 jobs.

**Rejected.** A FIN after the response proves no delivery: a relay that drops the response sends one too.

**Cost.** A connection can have 17 PINGs in flight instead of one. A real resend takes 1 s longer.

**Limit.** HTTP/2 does not oblige a client to answer the PING before it closes. If it does not, the case is that of BUG-638.
