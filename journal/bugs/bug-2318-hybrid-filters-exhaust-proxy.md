# BUG-2318: a hybrid search reserved memory for only one of its filters

**Finder.** An independent tester (a model) of 0.6.0, at its limits.

**Symptom.** 200 hybrid searches of 32 searches each, whose filters had 2,000 comparisons, ended a proxy with 3 GiB.

**Cause.** A reservation kept the maximum of its callers' totals. Filters below 32 KiB were not counted at all.

**Fix.** It [covers their sum](../protocol/request-memory.md). The peak was 455 MiB.

**Tests.** `TestHybridSearchReservesTheSumOfItsFilters`, `TestHybridSearchThatDoesNotFitIsRefusedAfterItsFirstFilter`, `TestFiltersOfHybridSearchHaveACommonLimit`.

**Cost.** A hybrid search whose filters and sparse queries need over 256 MiB, such as 140,000 comparisons, is refused as invalid.

**Regression, never released.** An independent tester (a model) of the fix sent a short filter of comparisons before large key lists. The forecast extrapolated its memory per byte, and 35 to 41% of 8 concurrent calls were refused.
A later search is now forecast at no more than the mean of the earlier ones (`TestHybridSearchDoesNotExtrapolateASmallFilterToLargeInput`), and all 320 calls succeed.

**Why none succeeds in the case.** One of its calls alone took 36 s on a busy host, and its timeout is 20 s. The admitted ones end with `DEADLINE_EXCEEDED`, which no SDK repeats.
Bursts of calls that do fit alone had no success either, for two other reasons: [BUG-3741](bug-3741-burst-of-growing-calls-has-no-success.md) and [BUG-3742](bug-3742-long-reads-time-out-together.md).
