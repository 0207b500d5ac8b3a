# BUG-788: a released proxy ignores the token of a search iterator

**Finder.** A developer (a model), while fixing [BUG-734](bug-734-iterator-and-search-scores-differ.md).

**Symptom.** One of two proxies ran a3fa6a5. Six Node iterators read five pages, all 1,500 rows were replaced, and the newer proxy stopped. Three iterators returned only 1,407 distinct rows, without an error.

**Cause.** A regression of [BUG-404](bug-404-search-iterator-expires.md), which added the views to the token. a3fa6a5 cannot parse that token, and uses the request's timestamp. Node sends that only as a
search parameter, so the proxy searched the current rows from the cursor on.

**Fix.** Node gets the short token while `Routing.proxy_features` shows a released proxy. It stores the token of each page. All six iterators then returned each row once.

**Rejected option.** With the short token at all times, no replica could restore a Node iterator's view in later rolling restarts, and Node takes the expiry for the end.

**Remaining.** A rollback can begin between two pages, of which the second goes to the rolled-back proxy. That proxy ignores Node's long token. One of fe14de3 ignores every token, and since the fix of
BUG-734 it compares float32 distances with a float64 cursor. No response can make it refuse a later page.

**Tests.** `TestTokenOfNodeHasViewsOnlyIfEveryProxyParsesThem`, and the two expected failures in `iterator_rollback_test.go`.

**Cost.** Beside a released proxy, a Node iterator that has lost both views ends if its rows have changed, as in a3fa6a5.

**Closed.** Neither fe14de3 nor a3fa6a5 can run beside this release any more, and d58eb88 parses the long token. The short token and the tests above are deleted.
