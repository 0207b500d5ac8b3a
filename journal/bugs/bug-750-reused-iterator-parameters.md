# BUG-750: a second search iterator continued the first one

**Finder.** An independent tester (a model) of the clients.

**Symptom.** A second `searchIteratorV2` with the same Java request returned 0 of 600 rows. With the same `searchParams` and another vector, it omitted the best hits. A second Go iterator with the same option ended at once.

**Cause.** Both SDKs store the token and the last score in the caller's parameters, and a new iterator sends them.

**Fix.** A new Java iterator resets its timestamp to 0, so the proxy ignores the cursor of such a request, and later a token that is not that of the timestamp. Go sends no timestamp, but begins
with a search for one row. The token says whether its pages have more, and the proxy then refuses that search. Released proxies read the marked token unchanged.

A second tester (a model) passed the map to a plain Java search, which omitted the best hits. A Java token now has a checksum of its vector, and another vector is refused.

**Tests.** `TestJavaSearchWithTheCursorOfAnotherVectorIsRefused`, `TestJavaIteratorWithReusedParametersStartsAtTheFirstRow` and `TestGoIteratorWithAReusedOptionIsRefused`.

**Cost.** A Go iterator cannot lower its batch size to 1 while it runs.

**Remains.** After a Go iterator with a batch size of 1, the SDK builds that first search exactly as it builds a next page, so no fix exists in the server
(`TestKnownBugGoIteratorWithAReusedOptionAndBatchSizeOneOmitsRows`).
A Java search with the map and the same vector equals a next page too (`TestKnownBugJavaSearchWithTheCursorOfItsVectorOmitsTheBestHits`). After a second iterator on one map, the token is
still that of the first, so no vector is checked.
