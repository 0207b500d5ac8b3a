# BUG-2204: with a TTL, a search iterator omits rows that never expired

**Finder.** An independent tester (a model) of the reads.

**Symptom.** 500 of 1,000 rows and a normal end, with a TTL of 10 s and a refresh of each row every 2 s.

**Cause.** Each page applied the current expiry bound to the first page's view, which has the old write times.

**Fix.** The first page sends its bound in `Iteration`. The node retains it with the view, and adds it to the filter of each page. The token has the bound too, for a rebuilt view and for nodes of 0.6.0.
The token alone does not suffice, since some iterators return only the handle. Their view is rebuilt from the current rows, which have the current write times.

**Failed attempt.** The first fix removed the expired rows from the view and its fingerprint. An independent tester (a model) then found that an iterator over unchanged rows expired in a rollback, because 0.6.0 hashes those rows.

**Test.** `TestIterationKeepsTheExpiryBoundOfItsFirstPage`, `TestNodeWithoutRetainedViewsGetsNoPinAndTheExpiryBoundAsAFilter`.

**Cost.** None measured.
