# BUG-124: four limits of late and repeated writes

This file covers the bug's items about writes.

**Finder.** An independent tester (a model) of the manual. Each was reproduced in a package test.

| Symptom | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| Automatic keys repeat after a lost counter, and replace rows. | No check of the keys | That of [BUG-105](bug-105-automatic-keys.md). The key of a deleted row can still repeat. | `TestAutomaticKeysSkipSuppliedOnes` |
| An abandoned insert appears after a delete by filter. | The condition covered only the keys that the delete had read. | The delete first revokes the collection's tokens. It waits for reserved writes instead, so it starves none. | `TestAbandonedInsertDoesNotFollowALaterDeleteByFilter` |
| A resent delete by filter removes rows that have come to match. | It ignored its idempotency key. | It logs a hash of key and filter. A resend that finds it deletes nothing, and fails if rows match, since the first attempt may be incomplete. | `TestKeyedResendOfADeleteByFilterKeepsTheRowsThatHaveComeToMatch` |
| A keyed resend after an alias change applies to the new target too. | A request ID hashes the collection's ID, and the new target can have other logs. | A proxy remembers each alias's former targets for 5 minutes. It computes the ID for each, and returns the first result if every log has it. IDs are unchanged, so released proxies still derive the same. | `TestKeyedResendAfterAnAliasChangeIsNotAppliedToTheNewTarget` |

**Regressions of the revocation.** An independent check (a model) suspected both. No release had them.

| Symptom | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| Deletes by filter keep refusing a stalled REST write of other rows. | It cannot renew its token, and every revocation counted. | The owner returns the filters of the revocations. If none matches its rows, the write passes them with the same token. Exempting it would have restored the bug. | `TestFrequentDeletesOfOtherRowsDoNotRefuseAStalledWrite` |
| They keep refusing a write whose PING takes over 2 s. | Its reservation ended before each next attempt. | It lasts twice the time from the last token to its append, up to 10 s. | `TestFrequentRevocationsDoNotStarveAWriteWithASlowPING` |

**Cost.** A delete by filter makes each write in progress on its collection take one or two more attempts. That did not slow 16 local callers
(217 and 218 upserts/s, one run each); distant clients and batched logs were not measured. After a partial delete, the application needs a new key.
A delete by filter, or a write of the same key, can wait for a slow client's PING. For 5 minutes after an alias change, each keyed write through it is decoded again
and makes at least one more call, for each former target; that was not measured.

## Resends after a name has moved

The first fix still sent a resend to the new target in five cases.

| Case | Fix | Test |
| --- | --- | --- |
| The proxy started after the change. | The leader stores the last 8 former targets in the record of the new one. A proxy always looks in those. A first version did so for 5 minutes after its start or an observed change, and a tester (a model) showed that a paused proxy can miss a change. | `TestProxyThatStartsAfterAnAliasChangeFindsTheFormerTargetInTheRecord`, which replaces the expected failure, and `TestOldProxyFindsAFormerTargetThatItsTablesNeverHad` |
| A rename gave the name to another collection. | Names have a history like aliases. | `TestRenamedCollectionIsAFormerTargetOfItsPreviousName` |
| Only some logs had the first attempt. | The resend writes nothing, and its outcome is unknown. | `TestFindWriteRequiresEveryPartAndWritesNothing`, which expected "not found" |
| The first attempt was still in transit. | The lookup has the former name. An owner that would still accept that name first reads the directory. | `TestLookupUnderAFormerNameMakesTheOwnerReadTheDirectory` |

`TestKeyedResendFollowsNeitherARenameNorAnAliasChangeBeforeTheProxyStarted` checks the rows on a cluster. Each of these tests fails without its fix.

**Cost.** Each alias change also writes the new target's record. Each keyed write makes those lookups until the former targets are dropped.

**Remains.** Leaders of earlier releases store no former targets, and their owners revoke no token. [BUG-702](bug-702-resend-after-release-or-drop.md) has the case of a dropped target.

## Resends without a key

Node's resend followed a rename or an alias change. Its ID equals that of a call to the target's new name in the same millisecond, which
[BUG-664](bug-664-node-write-through-a-changed-alias.md) shows to be frequent. An ID that depended on the alias fixed that case, and was undone: a tester (a model) showed that a resend between a released proxy and a new one
then applied twice, without any alias change (`TestResendIDOfNodeDoesNotDependOnTheAlias`).

**Fix.** Every call that [may be an unkeyed resend](bug-111-unkeyed-resends.md) looks in the former targets for an equal write without a delivery notice. Node's writes keep their IDs, and now get notices,
so the answered call of BUG-664 does not count.

**Tests.** `TestResendOfNodeDoesNotFollowARename` replaces the expected failure. `test_unkeyed_resend_keeps_the_rows_of_a_collection_that_has_taken_the_name` uses three SDKs.
The mock of `TestNodeWriteThroughAnAliasAppliesBesideAnEqualOneToItsFormerTarget` had an outdated signature, so it ran no lookup; it does again.

**Cost.** Such a call makes four more calls to each log of each former target.
An independent tester (a model) of repeated writes measured a p99 of 1.2 to 1.5 s for Node's upserts after 60 recreations of a name, because each lookup revoked tokens. Since e6ed01d a connection revokes them once
(`TestRenewedConnectionRevokesTheTokensOfAFormerTargetOnce`), and that no longer reproduces. One run of 46ff8ef had a p99 of 216 ms and a maximum of 1.1 s, against 164 ms and 0.3 s for another name.

## Purged targets and rebuilt rows

| Case | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| The former target is purged, and the proxy started after its drop. | The ID depends on a schema that was deleted. | A purge within 10 minutes of the drop stores the whole record in `name-history`, where the proxy finds it. | `TestKeyedResendIsFoundInACollectionThatWasPurgedBeforeTheProxyStarted` |
| An SDK has reloaded its schema before the repetition. | The new columns were invalid for the former target, which counted as "not found". | The lookup removes added columns without values. It converts between integer types, and Double to Float. | `TestResendThatAnSDKHasRebuiltForAnotherSchemaIsFoundInTheFormerTarget` |

A script with pymilvus showed the second case for an added nullable field, and not with the fix.

**Failed attempt.** For Go, which discards unknown fields, a version also removed added columns with values. An independent tester (a model) showed that it refused 20 of 20 new calls that shared a key and added the value.
Those equal a rebuilt resend, so it was undone, and the test has that case.

**Cost.** One GET per proxy and purged target. Whole records evict older summaries sooner. A write to such a schema now makes the lookups that it makes for an equal one.

**Remains.** A purged record above 128 KiB, or behind 1 MiB of later releases. Changes of the schema that lose information.

**Proof for a change that loses information.** Take Double to Float, or a removed field that Go discards. The first call has the row x. In execution 1 it is repeated. In execution 2 a new call shares its key, as the manual allows, and has a row
that differs from x only in what the new schema loses. The requests are equal, and only the second must apply.

## Dynamic keys that have become fields

**Cause.** The ID hashes the SDK's JSON text. A rebuilt request lacks that text's order of keys and notation of values.

**Fix.** The lookup rebuilds one text from the request's values, in its SDK's notation, and asks for that ID. The fields follow the other dynamic keys in the schema's order; Go sorts all keys. For the reverse change it moves keys into columns.
It converts a request once, for the latest former target that needs it. No ID changes.

**Tests.** `TestResendIsFoundAfterADynamicKeyHasBecomeAFieldOrTheReverse`, `TestResendIsFoundAfterFieldsHaveBecomeDynamicKeysInAnyOrder`, `TestNewWriteIsConvertedOnceForAllFormerTargetsWithDynamicKeys` and `TestFormerTargetsAreListedLatestFirst`.

**Failed attempt.** adacd52 tried up to 48 texts per former target: 24 orders of keys, and other notations. Every new keyed write paid for all of them, as an independent tester (a model) of values found.
At that cost, 25,000 rows/s need about 19 proxy cores, so that search was removed.

**Cost.** Proxy CPU seconds of one new keyed upsert, where 20 dynamic keys have become `Double` fields:

| Rows | Former targets | Before (3ce867e) | adacd52 | Now |
| --- | --- | --- | --- | --- |
| 1,000 | 1 | under 0.01 | 0.68 to 0.87 | 0.01 to 0.04 |
| 1,000 | 8 | 0.01 | 5.3 to 6.0 | 0.02 to 0.04 |
| 10,000 | 8 | 0.07 | 13.9 to 14.6 | 0.13 to 0.20 |

After the reverse change, 10,000 rows take 0.38 s, against 0.09 s by the collection's own name.

A call that shares a key is now refused, with an error, if the former target would have stored the same row for it: 0.1 and 0.10000000001 in a `Float` field, or an omitted value and its default.

**Rejected, without an implementation.** A second ID of the call's key and the primary keys would refuse every other call that shares both. One of canonical rows would not, but it must be logged atomically with the first, and an append has one ID.
Every write would also parse and sort its JSON.

**Remains.** Another order of keys, or an explicit null (`TestKnownBugResendWhoseDynamicKeysHadAnotherOrderOrANullIsAppliedToTheNewTarget`), another notation, as in Go's `json.RawMessage`, a first attempt in an older of several such targets, and a number with more digits than its Float field holds.

## A key names one call

**Problem.** The rebuilding above guessed the bytes of the first attempt, in 343 lines, and another order of keys still defeated it. The proof for lossy changes assumed that calls may share a key.

**Decision.** They may not. A write logs a marker beside its ID: a hash of its key and requested name, and the prefix of that ID. A lookup by key then needs neither rows nor schema, and the rebuilding is deleted.
The IDs are unchanged, so d58eb88 and this release recognize each other's resends. The marker is an ordinary request ID in the chunk.

| Option, none of them measured | Verdict |
| --- | --- |
| An ID of the key and a digest of the rows | d58eb88 would not find it, and an insert with automatic keys needs the second half for its first key. |
| A claim of the key in its own append, before the rows | Atomic, also on owners of d58eb88, but every keyed write would wait for two PUTs. |
| A new field of the append | d58eb88 refuses unknown fields. |
| A notice in a header of the append, or just before it in its batch (chosen) | No further call or PUT. An owner of d58eb88 ignores it. |

A notice is stored also if the append is refused, as at an alias change or before an SDK reloads its schema. That would have spent the key, so the marker points to its write, and the lookup checks both.

**Without a key,** pymilvus rebuilds its resend if another thread has reloaded the schema. The plan was to refuse while the former target has any undelivered write. But chunks do not store the collection of an ID,
and a tag in the ID would leave too few random bits to keep equal writes apart. So such a write gets a marker of its primary keys and vectors, which no SDK encodes by the schema. Only requests that state a schema's version get one.

**Cost.** One more ID per write and log, and for a keyed write one batched lookup per owner. A keyed write now needs every log of its collection to answer.

**Tests.** `TestResendThatAnSDKHasRebuiltForAnotherSchemaIsFoundInTheFormerTarget` replaces the tests of the rebuilding, and their expected failure. Their cases in which a new call shared a key now are errors:
`TestKeyOfAnotherCallIsRefusedAlsoAfterATakeover`. `test_unkeyed_resend_that_pymilvus_rebuilds_for_another_schema_writes_nothing` uses the SDK.

**Remains.** A first attempt through a proxy or owner of d58eb88 has no marker, so it is found only if the resend has its columns. Without a key, a later write of the same keys and vectors hides the marker.
