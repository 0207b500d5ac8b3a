# BUG-638: a new pymilvus client's write was refused as a resend

The fix of [BUG-111](bug-111-unkeyed-resends.md) caused it; no release had it.

**Finder.** An independent tester (a model) of that fix.

**Symptom.** A new process's delete of `id in [1]` failed for minutes after another client's equal delete. So did the later writes of a second dedicated client.

**Cause.** Those clients need no schema, so their calls look like resends, and every recent equal write counted as their first attempt.

**Fix.** A write whose response has arrived is never resent. The proxy sends a PING after the response, and at its ACK sends the logs a delivery notice. That is a request ID
without records, so chunks, checkpoints and archives keep it in their released formats, and an owner of a3fa6a5 logs it too. An owner of fe14de3 cannot, and gets no hash.

**Failed attempt.** The first notice only changed the owner's memory. The tester showed the same refusal after a planned restart, and beside owners of a3fa6a5.

**Rejected.** Disregarding the hashes of earlier terms would duplicate rows when a machine with a proxy and an owner fails. A chunk for each notice would delay a sequential caller's next write.

**Tests.** `test_new_client_repeats_a_delete_whose_response_was_delivered` repeats the tester's first case. `TestDeliveryNoticeOutlastsItsOwner`,
`TestDeliveryNoticeIsRepeatedAcrossATakeover` and `TestOwnerOfTheFirstReleaseGetsNoPrefixThatNeedsANotice` fail with the first attempt.

**Cost.** For each unkeyed write of pymilvus, one PING, and for each of its logs one unbatched call and a second request ID. A handover can take one more PUT. An owner of a3fa6a5
can write a chunk for each notice. The effect on throughput was not measured.

**Remaining.** Such a client still gets an unknown outcome, and writes nothing, if the equal write's ACK never came, or its proxy crashed before the notice was stored.
Nothing then tells the call from a resend. `TestKnownBugCrashOfAProxyAfterItsResponseLosesTheDeliveryNotice` shows it.

**Proof for a missing ACK.** In execution 1, the proxy crashes before the response leaves, and the SDK reconnects and resends. In execution 2, it crashes after the response has left and before the ACK, and a new client
sends an equal delete. The surviving nodes have the same state, and receive the same calls. If another client has written the row meanwhile, it must stay in 1 and be deleted in 2, so only an unknown outcome is right in both.
A broken connection or a client's exit before the ACK gives the same pair of executions. So does an owner's crash within 2 s of a notice, if that notice's proxy ends too.

**A crash of the owner alone** is not covered by that proof, since the proxy has had the ACK. It now keeps each notice until the same term has answered 5 s later, and repeats it to any other term
(`TestDeliveryNoticeIsRepeatedAfterEachCrashBeforeTheNextChunk`, which fails without that). That costs two status calls per second for each log with recent notices, and their repetition after each change of owner.

**An idle log** kept a notice in memory until its next write, so a crash minutes later still lost it. The owner now writes a chunk for it after 2 s (`TestIdleOwnerLogsADeliveryNotice`, which fails without that).
A log with one unkeyed write in more than 2 s gets two chunks for each.

**A slow equal write** refused a valid call without any fault, since the lookup waited only 1 s. The proxy now announces every 250 ms that a logged write's response is pending: until the ACK, the end of the connection,
or 3 s after the end of the call. The lookup waits that long (`TestLookupWaitsWhileTheResponseOfAnEqualWriteIsPending`). An owner of a3fa6a5 ignores the announcements. A resend after a half-open connection takes up to 3 s longer.

**Planned ends** could lose notices too. A drained connection's last PING now ignores the limit of 16 (`TestLastCallOfADrainedConnectionGetsAPingAboveTheLimit`), and a stopping node waits up to 1 s for its notices.
