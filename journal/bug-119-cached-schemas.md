# BUG-119: an SDK's cached schema deleted other rows or stored null

**Finder.** Independent testers (models) of the clients and of earlier leads.

**Symptom.** After an alias change, `delete(ids=[1])` of pymilvus removed other rows, and a row-based Go upsert stored null in an added field.

**Cause.** Both requests are built from a cached schema, and have no schema timestamp. By the SDKs' source, pymilvus 3.0.5 sends the filter `id in [1]`, and the Go client 2.6.2
omits the column. An application can send the same requests on purpose. No requests were captured.

**Fix.** When a name or alias passes to a collection, the leader stores the earlier key names and the added optional fields in its record. A gRPC delete or query of the form
`KEY in [...]` on such a key gets status 109; parentheses state that it is intended. A Go write without a timestamp that omits such a field gets status 109 until that client has
described the collection again, which it does by itself.

**Rejected designs.** Refusing the alias change misses renames and new collections, and forbids adding a field. Always refusing the omission breaks rows that lack a nullable field.

**Tests.** `TestRequestFromTheSchemaOfAnEarlierCollectionIsRefused`, which fails without the checks. The delete case and both controls pass. The Go case stores the right value, but took
the SDK's retry warning on standard output for an error; it passes once it reads only the program's own error.

**Cost.** An intended filter of that form needs parentheses. A Go client repeats one write.

**Purges and failovers.** The leader first kept released names in memory, and a purge removed the record. It now stores a summary in the object `name-history` before
a name is released. `TestEarlierSchemaIsKnownAfterAPurgeAndAFailover` fails without it. Each rename, alias change and purge costs one more GET and PUT, and each use of a name one GET.

**Concurrent writes.** With the SDK, a batch of 20,000 rows that another goroutine was building during the reload lost its field in 4 of 5 runs. The SDK stamps each request after building it, so the proxy now also refuses those
stamped before the reload, or within 190 ms of the first refused one. The SDK repeats a write after 200 ms, and gives up at the second refusal of one schema.
2 of 6 runs on a saturated machine still lost the batch. `TestGoWriteThatIsOvertakenByTheSchemaReloadIsRefused` fails without the check.

**Failed attempt.** A window of 1 s needs a delay of `DescribeCollection`, which caused [BUG-816](bug-816-go-reload-regressions.md) and was undone.

**Remains.** A Go request whose building outlasts that window is accepted (`TestKnownBugGoWriteBuiltBeforeTheSchemaReloadIsAccepted`). It has the
same bytes as a later row that omits the nullable field on purpose, and no schema timestamp. The history forgets releases beyond 1 MiB.

**Proof.** In the client 2.6.2, `Upsert` takes the cached schema, builds the request, and only then do its interceptors add the identifier and the time. A goroutine can pause before that step for any duration, while another reloads the schema.
Its request then equals, with every header, that of a row which omits the field after the reload. One must fail and the other must apply, so no server is right in both cases.
