# BUG-203: the first iterator protocol ends early

**Finder:** an independent tester (a model) of the clients.

**Symptom.** pymilvus's `Collection.search_iterator` returned 400 of 2,000 clustered rows, without an error. With `round_decimal` it lost further rows.

**Cause.** The SDK asks for each later page with a guessed radius, and stops after 21 empty pages. The proxy applied the guess literally. The SDK's cursor is the rounded score.

**Fix.** If the guessed range is empty, the proxy searches again up to the application's own radius. Only the first page states that radius, so the handle stores it: a reserved range of
IDs means "none", and otherwise the ID and an offset of the fingerprint each have 16 of its bits. With `round_decimal`, a page starts at the lowest distance that has the rounded score; the SDK
excludes the keys that it has. A first page with both `round_decimal` and `range_filter` is refused, since later pages could not keep that bound.

| Rejected option | Why |
| --- | --- |
| Ignore every later radius | It returns rows beyond the application's radius. |
| Keep the radius with the view | Every such iterator would expire after a restart, also on unchanged rows. |
| A new marker for the handle | A released proxy would silently continue on the current rows. |

**Failed attempt.** The first version still refused a page whose rounded cursor was beyond the radius. The test found that.

**Test:** `TestFirstIteratorProtocolReturnsEachRowWithinTheRadiusOnce`.

**Cost.** An empty guess costs a second scan, so the end of an iteration takes 42 instead of 21. The handle has [fewer random and fingerprint bits](bug-643-range-iterators-share-a-view.md).

**Mixed releases.** An iterator with a radius needs fixed query nodes for its first page, and expires if it moves to a proxy of a3fa6a5. One in 16,384 of those that such a proxy began has a
reserved ID, and passes its radius if it moves to a fixed proxy.
