# BUG-3600: under backpressure, the repetition of an applied write was told "no row was written"

**Finder.** An independent tester (a model) of memory. 0.7.0 has the bug too.

**Symptom.** A collection refused writes. An insert that had been applied was repeated with its idempotency key, and got `UNAVAILABLE: no row was written`. A client that believes this can write the rows again under another key.

**Cause.** Backpressure, the row limit, the proxy's limits of memory and a drain all precede the lookup of a resend. The messages and the guide's tables, also for HTTP 503 and 307, stated of the call what was known only of the attempt.

**Fix.**

- After a collection's backpressure or row limit, a keyed call is looked up, and returns its original result if the logs have all of it. These refusals can outlast the 5 minutes for which a key is remembered, so repeating the call was not enough.
- Every transient refusal of the write path says `this attempt wrote no row`. If the call may be a resend, it adds that an earlier attempt may have been applied. The guide says the same of each transient status.

**Rejected.** A lookup before every refusal. The limits of memory precede the decoding of the request, whose rows determine its ID, and a proxy that sheds load would add load to the logs.
An unknown outcome for every possible resend: no SDK retries it, and every call of pymilvus may be a resend.

**Tests.** `TestKeyedResendOfAnAppliedWriteSucceedsUnderBackpressure` and `TestTransientRefusalOfAKeyedWriteCoversOnlyItsAttempt`.

**Cost.** A keyed write that a collection refuses is decoded twice, and makes one lookup per log. Accepted writes do no further work.

**Second fix.** A keyed write that only some logs had stayed refused. If the backpressure outlasted its key, the repetition applied the first rows again, over any later change.
When the lookup finds a part, the call now runs again, exempt from the collection's backpressure and row limit. Only calls that were admitted once are exempt, so the limits are exceeded by no more than before the interruption.

`TestBackpressureAdmitsOnlyAKeyedWriteThatSomeLogsHave` and `TestCollectionUnderBackpressureAcceptsAPartlyLoggedWrite` fail without it.
In the script of another independent tester (a model), which kills a proxy and a log owner under load, 0.8.0 refused all 9 partly applied writes at the row limit. Now all 8 were completed, and the 164 absent puts stayed refused.
Such a call is decoded three times.

**Limits.** A log's own backpressure still refuses every attempt, without a lookup: it also stands for a stalled bucket, in which a lookup would delay each refusal. An interrupted delete by filter is never completed by its key, with or without backpressure.
