# BUG-3120: a rollback of the cluster record let a committed gate be cancelled

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** The bucket returned `cluster` to its armed version, and kept the shadow. An old binary or `upgrade cancel` then reopened the gate, although version 2 files had acknowledged rows.

**Cause.** Only an election compared the record with its shadow. The cancellation's swap gave the record the shadow's revision, which hid the rollback.

**Fix.** Each swap that keeps or cancels a pending gate first compares it with the version that the process knows, and with the shadow. If one has committed that proposal or a later one, the swap continues from that gate. The proposal number, and not the revision, identifies the commit, so a downgrade and a second upgrade are not taken for one.

**Tests.** `TestRollbackOfTheRecordDoesNotLetAnyoneCancelACommittedGate`.

**Cost.** One GET for each swap while a finalization is pending.

## The rest, in 0.8.0

An independent tester (a model) of the fixes showed that a generation 1 binary of 0.6.0 still reopened the gate. It lacks the comparison, and its swap gave the record the shadow's revision, so `repair` reported nothing.

Each read of the record now compares its gate with the one that the process knows, and the first read also with the shadow. A lower generation without a later proposal number can only be a lost commit, since a downgrade has a number of its own.
The node then stores the commit again, and the old binary exits at its next read. No node adopts such a gate from a directive. The finder proposed a report by the audit, which would have left the old binary running until a repair.

**Tests.** `TestCommitIsRestoredAfterAnEarlierReleaseHasReopenedTheGate`, `TestEndOfADowngradeIsNoLostCommit`. **Cost.** One GET at each start.

**What remains.** The released binary still starts if it reads the record before a current node does, and runs until its next read. If no current node runs, and an old coordinator replaces the shadow, no evidence of the commit is left (`TestKnownBugEarlierReleaseErasesALostCommitWhileNoCurrentNodeRuns`).
