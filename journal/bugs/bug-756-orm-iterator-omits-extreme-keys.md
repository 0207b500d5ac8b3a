# BUG-756: `Collection.query_iterator` omits extreme keys

**Finder.** An independent tester (a model) of the clients.

**Symptom.** Without a filter, the iterator silently omitted the key `""`, and in a collection with integer keys 2^63 - 1.

**Cause.** pymilvus 3.0.5 replaces an absent filter with `id != ""` or `id < 9223372036854775807`.

**No fix is possible in the server.** The captured first queries of an iterator without a filter, and of one with the filter `id != ""`, are the same 140 bytes.

**Test.** `orm_query_iterator_omits_extreme_keys` in `test/knownbugs`, an expected failure.
