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

**Remains.** A keyed write that only some logs have is refused until the backpressure ends. If that takes over 5 minutes, its key is forgotten.
