# BUG-911: Go's and Node's query iterators follow a moved name

**Finder.** A developer (a model), while listing the SDKs' defects (97445d14).

**Cause.** Each page is a plain query by name, without the collection's ID. After an alias has moved, the next page is one of another collection.

**No fix in the server.** Such a page equals a new query, which must follow the name.

**Test.** The expected failure `node_query_iterator_follows_alias`.
