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

## The directory revision in the identifier

The proof shows that no server is right for both requests of one client. It leaves refusing both, if another client can still omit the field. The Go SDK
fills its cache only after `Connect`, and sends the identifier from `Connect` with each call. That identifier now has the directory's revision, and the
record has the name's *schema revision*: the revision since which each collection of the name has had the added fields. An omission is accepted only
if the first is at least the second. The reload markers in the log, the 190 ms window and the detection of balancers by `SETTINGS_ENABLE_PUSH` are deleted,
so the fixes above for concurrent writes, and those of [BUG-801](bug-801-go-reload-behind-balancer.md) and BUG-816, no longer exist.

| Choice | Rejected | Why |
| --- | --- | --- |
| The leader stores the schema revision after the swap, and the name's version invalidates it before. | Storing "current revision + 1" before the swap | Snapshots and restores swap the directory outside the editor's slot, so a client could connect at that revision and still see the earlier collection. |
| The leader fills in missing schema revisions every 2 s. | Each proxy notes when it first saw the name | A proxy's restart would refuse every long-lived client. The previous release's leader stores none, so without this, its moves would refuse omissions for ever. |
| `DescribeCollection` is at least as new as the caller's identifier, and reads the bucket if needed. | Nothing | Before the barrier, one proxy can answer `Connect` with the new revision and another describe the earlier collection. |
| A move without a further added field inherits the schema revision. | A new one at each move | Added fields are inherited for ever, so a nightly alias change would refuse omissions until each client's restart. A restore gets a new one. |
| The identifier has the revision's bit length, and random bits in the rest. | Fixed widths | A repaired directory has a revision of 41 bits. A proxy of the previous release keys its markers by the identifier, so identifiers must stay distinct. |

At first only an alias change inherited, because the name history does not say which collection had a name last. An independent tester (a model) then ran a Go job that connects, drops, creates and omits a nullable field.
Once any earlier collection had lacked that field, every run was refused, 4 of 4. The leader now remembers the last holder of each removed name from its own swaps (`TestGoClientMayOmitAFieldOfACollectionThatItCreatesAgain`).
A failover between the drop and the creation costs one refused run. Taking the last dropped collection was rejected: an alias or a renamed collection can have had the name since.

A restore stored the added fields only after the collection had its name, so a write in between was not checked. They are now in its first record.

**Tests.** `TestRequestFromTheSchemaOfAnEarlierCollectionIsRefused` repeats the omission after a reload, which was the expected failure.
Also `TestGoClientMayOmitAFieldUntilItsAliasHasHadACollectionWithoutIt`, `TestGoIdentifierHoldsOnEveryProxyAndAfterAFailover`,
`TestDescriptionIsAsNewAsTheConnectOfAGoClientOnAnotherProxy` and `TestMoveByAnEarlierReleaseInvalidatesTheSchemaRevisionUntilTheLeaderStoresOne`.

**Cost.** An intended omission needs a new client or columns. A move with added fields costs two more swaps, and a Go `Connect` one read index; neither was timed.

**Remains.** `UseDatabase` replaces the identifier, so a request that was built before it can get the new one. The identifier has no epoch, so it is too high after a restore of the whole
bucket. A proxy of the previous release keeps its own rule.
