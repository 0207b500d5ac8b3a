# BUG-638: a new pymilvus client's write was refused as a resend

The fix of [BUG-111](bug-111-unkeyed-resends.md) caused it; no release had it.

**Finder.** An independent tester (a model) of that fix.

**Symptom.** A new process's delete of `id in [1]` failed for minutes after another client's equal delete. So did the later writes of a second dedicated client.

**Cause.** Those clients need no schema, so their calls look like resends, and every recent equal write counted as their first attempt.

**Fix.** A write whose response has arrived is never resent. The proxy sends a PING after the response, and at its ACK tells the logs to forget the write's hash.

**Test.** `test_new_client_repeats_a_delete_whose_response_was_delivered` repeats the tester's case. In one run, none of 150 repeating dedicated clients and 12 repeating processes was refused.

**Cost.** For each unkeyed write of pymilvus, one PING and one unbatched call to each of its logs; the effect on throughput was not measured.

**Remaining.** Such a client still gets an unknown outcome, and writes nothing, if the log has moved since the equal write or that write's ACK never came. The owner keeps the notice only in memory.
