# BUG-628: pymilvus 3's iterators fail with `filter_params`

**Finder.** An independent tester (a model) of the clients.

**Symptom.** `query_iterator` and `search_iterator` with `id in {keys}` and `filter_params` fail with `template "keys" has no value`. They return no wrong row.

**Cause.** pymilvus 3.0.5 passes `filter_params` on only in `search`, `query` and `delete`.

**No fix is possible in the server.** The values are not sent. The captured first requests, a query of 144 bytes and a search of 212, are identical with and without
`filter_params`, and have no `expr_template_values`.

**Test.** `iterators_refuse_filter_params` in `test/knownbugs`, an expected failure.
