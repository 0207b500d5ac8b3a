# BUG-3741: in a burst of calls whose reservations grow, all were refused

**Finder.** A developer (a model), who asked why so few calls succeed in the cases of [BUG-2316](bug-2316-queued-reads-end-query-nodes.md) and [BUG-2318](bug-2318-hybrid-filters-exhaust-proxy.md).

**Symptom.** 150 clients repeated a query with a list of 2^20 keys, which takes 0.4 s alone, with the backoff of an SDK. None succeeded in the first 11 s, and 8 in 15 s.

**Cause.** The requests that were still arriving filled the proxy's request memory. Each was refused when it needed more for its parsed filter, and the next arrival took what it had released.

| Option | Verdict |
| --- | --- |
| Let arrivals fill only half of the budget | Rejected: it halves the concurrency of plain inserts, which do not grow. |
| Keep the size of the last refused growth free | Rejected by reading: the admitted calls still compete for it, and the one that is nearly done is as likely to lose. |
| Let every growth wait | Rejected earlier: those calls deadlock. |
| **Let one call at a time wait** | Chosen. The others finish or are refused, so the wait ends. |

**Fix.** The first large call whose growth does not fit gets the priority until it ends. It waits up to 1 s for each growth, and other large reservations leave the awaited bytes free. Arrivals, small calls and inline searches never wait.
A call that can never fit is refused at once as invalid, as before.

**Result.** 29 calls succeeded in 15 s, the first after 2 s (one run each, at a load average near 100).

**Tests.** `TestBurstOfCallsThatEachFitAloneMakesProgress`, `TestOnlyOneGrowthWaitsAndOnlyUntilItsTimeout`.

**Cost.** One atomic load for each growth above 256 KiB. A refusal can come a second later, during which a partial upsert holds its keys.

**Regression, never released.** An independent tester (a model) of the fix held the budget with two slow uploads, and repeated one query that could not fit. Each attempt waited for 1 s, so 71% of another client's upserts of 512 KiB were refused, against 6% in 0.8.0.
After a wait has failed, no call now waits for 9 s (`TestRepeatedCallThatNeverFitsRarelyExcludesOtherCalls`). A burst whose admitted calls take over a second then makes progress less often.
The tester's case then had 16 to 22% refused in four runs of 20 s, which is still more than in 0.8.0.
