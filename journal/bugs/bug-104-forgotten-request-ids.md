# BUG-104: an idempotency key was forgotten

**Finder.** Independent testers (models) of the log, of client histories and of the documented limits.

**Symptom.** After a flush and a planned restart, or after a takeover on a slow store, a keyed resend duplicated rows or restored a deleted one.

**Cause.** An incomplete table counted as proof that a request was new. A new owner read at most 256 untrimmed chunks, and gave up after 5 s. The table also kept only
65,536 IDs, which is 10 s of one of four logs at 25,000 writes/s. pymilvus retries for 210 s.

**Fix.** The table evicts no ID that is under 5 minutes old. Before the leader raises a trim point, it copies the IDs of those chunks into a request archive. A new
owner reads the untrimmed chunks and then the archives, and retries until its term ends; resendable writes wait for that. An archive is named by its end, so the owner
finds it from the trim point even if a listing omits it.

**Rejected.** A prototype delayed trimming instead. A conversion must trim the old records at once, so the window was lost at that stage of an upgrade, and a new
owner would read up to 30,000 chunks. Handing the table over misses crashes.

**Tests.** These fail with the owner and leader of a3fa6a5: `TestSuccessorRecognizesTheResendsOfTrimmedAndUntrimmedChunks`, `TestResendIsRefusedUntilTheRequestIDsAreLoaded`,
`TestRecoveryFindsArchivesThatAListingOmits`, `TestRecoveryFindsAChunkThatIsTrimmedMeanwhile`, `TestTrimPointRisesOnlyAfterTheRequestIDsAreArchived`.
`TestRequestTableEvictsOnlyIDsThatAreOlderThanTheResendWindow` covers the eviction. Three tests were outdated:

- `TestTakeoverOfALongLogReadsOnlyRecentChunks` became `TestTakeoverOfALongLogWaitsOnlyForRecentChunks`. The reads of older chunks never return, and the bound on all other requests is unchanged.
- `TestDelayedFirstAttemptIsRefusedAfterEviction` and `TestUnsentRequestWithAnExpiredSeenSequenceSucceeds` let the window pass before the eviction, and keep their assertions.

An independent check (a model) found that `seguectl check` did not read the new objects, and that `inspect` called the intact object of
[BUG-115](bug-115-bucket-copy-on-empty-etcd.md) corrupt. `TestCheckBucketWarnsOfACorruptRequestArchiveOrCheckpoint` and `TestDescribeKeyVerifiesABucketName` fail without those fixes.

**Cost.** One GET per trimmed chunk, and a LIST, a PUT and a DELETE per trim. A table that received 6,250 IDs per second held 1.9 million in 191 MiB. After a change
of owner, resendable writes wait for one store round trip per 64 untrimmed chunks; see the [measurements](../measurements/cost-of-fixes.md). Keyed inserts with automatic keys are
matched by 64 bits, so at that table size one in 10¹³ is mistaken for a resend.

**Remaining.** Keys have no age, so a resend after the window applies again. So does one whose chunk or archive is lost or was replaced by a repair, or was trimmed by a
leader of an earlier release. Owners of earlier releases read no archive.
