# BUG-307: one node without the bucket stopped conversion, flushes or writes

**Finders.** Independent testers (models) of the upgrade and of storage.

**Symptom.** A leader without the bucket kept leading. A worker kept its tasks, and a replica delayed every merge, for up to 12 hours.

**Cause.** Requests to the bucket are retried until their context ends, and no report said that a node's requests fail.

**Fix.** A node reports `bucket_error` when its poll of the cluster record fails for 10 s, or when a probe that follows a failed upload
does. `status` shows it.

| Role of the node | Consequence |
| --- | --- |
| Worker, replica | Its tasks and prefetches are cancelled. It gets no new task or replica. |
| Log owner | Its logs move after 30 s, and none returns while the error lasts. Before, one returned every 10 minutes. |
| Leader | It resigns after 20 s in which a standby, which then probes its own uploads, reports no error. |

The node keeps running and serving, because its answers are correct. In an outage for all nodes, no leadership or log moves.

**Tests.** `TestNodeWithoutTheBucketLosesItsCallsAndGetsNoTask`, `TestLogsLeaveAFaultyOwnerForAsLongAsItIsFaulty`,
`TestQueryNodeWithoutTheBucketGetsNoNewReplica` and `TestLeaderWithoutTheBucketResignsOnlyForAStandbyWithIt`.

**Cost.** A bucket outage of over 10 s now restarts the running tasks. Released nodes send no such report, and keep the fault.
