# BUG-2204: with a TTL, a search iterator omits rows that never expired

**Finder.** An independent tester (a model) of the reads.

**Symptom.** 500 of 1,000 rows and a normal end, with a TTL of 10 s and a refresh of each row every 2 s.

**Cause.** Each page applied the current expiry bound to the first page's view, which has the old write times.

**Fix.** The first page sends its bound in `Iteration`, and the node removes those rows from the view that it retains. The token has the bound too, for a rebuilt view and for nodes of 0.6.0. The token alone does not suffice, since some iterators return only the handle; their rebuilt view has another fingerprint if the bound matters. A filter on the node was dropped, because the shards of one request can have different bounds.

**Test.** `TestIterationKeepsTheExpiryBoundOfItsFirstPage`, `TestNodeWithoutRetainedViewsGetsNoPinAndTheExpiryBoundAsAFilter`.

**Cost.** One pass over the write times for each view. An iterator that changes releases between pages cannot rebuild a view that had expired rows.
