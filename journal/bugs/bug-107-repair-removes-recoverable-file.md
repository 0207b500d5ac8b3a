# BUG-107: A repair removed a file that was intact, or that a node had cached

**Finder:** an independent tester (a model) of the operator tools.

**Symptom.** `repair --yes` removed a segment with its 1,000 rows after 1 s of corrupt downloads, while its only replica was paused, and while
a query node without that shard had it in its cache.

**Cause.** "Unknown" counted as "absent". Two reads within milliseconds decided, only the shard's current replicas were asked for a copy, and any error meant "no copy".

**Fix.** A remedy that loses data needs identical findings 5 s apart. The audit asks every query node. Just before a removal, each registered query node
must state that neither its cache nor its own download gives the intact file. An upload, silence, a failed upload, or a cluster without a query node keeps the file.

**Failed attempt.** The first fix asked only the registered nodes. A second tester (a model) showed that a paused node's registration expires during those 5 s (BUG-636). A node
that the leader has seen in the last 5 minutes now keeps the file too (`TestRepairKeepsAFileForAQueryNodeWhoseRegistrationHasExpired`), so a repair waits that long after a node's loss.

**Rejected.** A quarantine copy of the file: it would copy the bad read.

**Tests.** `TestRepairKeepsAFileUntilEveryQueryNodeHasAnswered`, `TestRepairKeepsAFileWhoseReadsFailForASecond`, `TestFailedUploadOfACachedFileIsUnavailable`,
`TestFailedRestoreRequestsTheUploadOfAFileThatNoReplicaUses`.

**Cost.** A repair with a loss takes 5 s longer. Each query node downloads a corrupt file without a copy twice. A query node of the first release
cannot answer, so no file is removed while one is registered.

**Remains.** The cache of a node that has been absent for longer, or since before the election, is not examined. A store that gives every node the same wrong response for over 5 s cannot be told from a lost object.
