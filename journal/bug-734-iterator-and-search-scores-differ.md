# BUG-734: a search iterator and a search give one row different scores (open)

**Finder.** An independent tester (a model) of leases.

**Symptom.** 3,425 of 6,000 scores differ by rounding between an exact search and an iterator; on a3fa6a5, none does. An iterator whose `radius` or `range_filter` is a
search's score can add or omit that row, and near-ties have another order. The iterator's own pages repeated and lost no row.

**Cause.** A regression of the [float64 ranking](bug-207-recall-of-correlated-rows.md). The proxy requires it for every search except an iterator's page, because the
cursor is the last score, and released nodes compute in float32.

**Failed attempt.** The proxy also required float64 for an iterator's pages. All 200 scores were then equal. But when a cluster of a3fa6a5 with the same rows got
those scores as cursors, as after a rollback, 16 of 100 pages repeated the cursor's row. That is worse than the bug.

**Rejected option.** A cursor can name its arithmetic for new proxies, but the released ones accept its score regardless: that of fe14de3 reads no token, and that
of a3fa6a5 treats an unknown one as absent. A safe fix needs both the mark, for iterators that began earlier, and a gate that excludes these releases.

**Test.** `test/knownbugs/cases/iterator_and_search_scores_differ.py`, an expected failure.

**Cost.** None; the product is unchanged.
