# BUG-910: Node's query iterator repeats and omits rows under a filter with `or`

**Finder.** A developer (a model), while listing the SDKs' defects (97445d14).

**Cause.** Node 2.6.17 appends `and KEY > CURSOR` without parentheses, so the cursor restricts only the last alternative.

**No fix in the server.** The page is a plain query with a valid filter, which a user can also write. Node 3.0.6 has the parentheses.

**Test.** The expected failure `node_query_iterator_with_or_repeats_rows`.
