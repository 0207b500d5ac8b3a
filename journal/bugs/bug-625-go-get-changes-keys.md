# BUG-625: the Go SDK's `Get` changes the caller's keys

**Finder.** An independent tester (a model) of the clients.

**Symptom.** A `Get` of the key `sku1` and an upsert with the same slice left the row unchanged, and added a row whose key is `"sku1"` with the quotes.

**Cause.** The Go client 2.6.2 builds its filter by putting quotes around the strings of the slice that it was given.

**No fix is possible in the server.** These requests were captured from that program, and from one that gets `sku1` and then upserts the quoted key on purpose.
They differ only in `schema_timestamp`, since each ran on its own cluster.

| Call | Bytes | Content in both programs |
| --- | --- | --- |
| Query | 30 | `expr: "id in [\"sku1\"]"` |
| Upsert | 70 | `field_name: "id" scalars { string_data { data: "\"sku1\"" } }` |

A refusal would make quoted keys, such as ETags, unwritable from Go, and removing the quotes would change users' text.

**Test.** `go_get_changes_keys_of_later_upsert` in `test/knownbugs`, an expected failure.
