# BUG-824: the Go SDK refuses rows with a nullable JSON field at random

**Finder.** An independent tester (a model) of values.

**Symptom.** Of 100 row-based upserts with a value for a nullable JSON field, 60 failed with `column size not match`. The other 40 were stored correctly. All 100 column-based upserts succeeded.

**Cause.** In the Go client 2.6.2, `ColumnJSONBytes.AppendValue` omits the validity flag, so a nullable column reports a length of 0. The client's comparison of lengths passes only if a map yields that column first.

**No fix is possible in the server.** The client fails before it sends the write, so there is no request to capture or to correct. Its only input from the server is the schema, which its source reads with the same `DescribeCollection` call as an application.
Describing the field as not nullable would be a wrong answer to that application.

**Test.** `go_row_with_nullable_json_is_refused` in `test/knownbugs`, an expected failure.

**Cost.** None: the server is unchanged.
