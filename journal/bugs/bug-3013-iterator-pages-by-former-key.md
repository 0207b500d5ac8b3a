# BUG-3013: a query iterator of Go or Java pages by the key of an earlier collection

**Finder.** An independent tester (a model) of the clients.

**Symptom.** After an alias had moved to a collection whose key has another name, a new iterator returned 51 distinct rows of 200.

**Cause.** Both SDKs take the cursor's field from their cached schema.

**Fix.** None. The second page has the filter `id > 37`, which is also the first page of a valid iterator with that filter, since `id` is an ordinary field of the new collection.

**Test.** `query_iterator_pages_by_former_key` in `test/knownbugs`, an expected failure.

**Cost.** None.
