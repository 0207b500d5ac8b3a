# BUG-2315: concurrent partial upserts of large rows ended the proxy

**Finder.** An independent tester (a model) of 0.6.0, at its limits.

**Symptom.** 128 calls of 10 KB, each of which set one integer in 1,000 rows with 30 KB of text, ended a proxy with 3 GiB.

**Cause.** A call released its read's result memory, copied the rows by repeated appends, and reserved memory only then. It also filled in 16,384 long defaults, or 1 GiB, before it checked the limit of 100 MiB.

**Fix.** It [keeps the result memory](../protocol/request-memory.md), computes the size of each merged column, checks and reserves the sum, and allocates each column once.
The read of a chain, the comparison of a resend and the page of a delete by filter had the same gap.

**Result.** The tester's case no longer shows the bug, with or without this fix: its calls share keys, and now run in turn (a peak of about 600 MiB, and 52 to 60 successes in 40 s).
128 calls of 9,000 rows with 5 KB, which do not queue, had a peak of 2,301 MiB before and 1,537 MiB after, with 6 and 5 successes, in one run each.

**Tests.** `TestPartialUpsertReservesItsRowsBeforeItCopiesThemOrReleasesTheResult`, `TestWritesAtTheirLimitsStayWithinTheirReservations`.

**Cost.** One more pass over the rows' offsets. Large results wait while a partial upsert copies its rows.
