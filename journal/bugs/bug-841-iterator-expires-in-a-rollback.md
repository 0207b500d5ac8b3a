# BUG-841: a search iterator expires in a rollback

**Finder.** A developer (a model), while fixing [BUG-734](bug-734-iterator-and-search-scores-differ.md).

**Symptom.** An iterator that began on this release fails with `the search iterator has expired` once a page reaches a rolled-back node, also without writes. Node's iterator is not affected.

**Cause.** Since that fix, its cursor is a float64 distance. Released nodes compute in float32, so the handle makes them refuse the page.

**Failed attempt.** With `float64FingerprintSalt` at 0, a unit test's iterator continued in float32. But with two scores one unit in the last place apart, its pages had the keys `[0]` and `[0 1]`.
A repeated row is worse than an error. Float32 pages for every iterator would restore BUG-734.

**Test.** `TestKnownBugFloat64IteratorExpiresInARollback`.

**Cost.** None, since no code has changed.

**Closed.** A rollback now goes only to d58eb88, which continues a float64 iterator. `TestSearchIteratorMovesToAndFromAPreviousRelease` replaces the expected failure.
