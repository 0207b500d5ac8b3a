# BUG-3120: a rollback of the cluster record let a committed gate be cancelled

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** The bucket returned `cluster` to its armed version, and kept the shadow. An old binary or `upgrade cancel` then reopened the gate, although version 2 files had acknowledged rows.

**Cause.** Only an election compared the record with its shadow. The cancellation's swap gave the record the shadow's revision, which hid the rollback.

**Fix.** Each swap that keeps or cancels a pending gate first compares it with the version that the process knows, and with the shadow. If one has committed that proposal or a later one, the swap continues from that gate. The proposal number, and not the revision, identifies the commit, so a downgrade and a second upgrade are not taken for one.

**Tests.** `TestRollbackOfTheRecordDoesNotLetAnyoneCancelACommittedGate`.

**Cost.** One GET for each swap while a finalization is pending.
