# BUG-405: a late PUT undid `finalize` or `cancel`

**Finder.** An independent tester (a model) that followed other testers' leads.

**Symptom.** The store delayed a swap of the gate beyond its call's timeout. The operator then made the opposite call, which
succeeded, and the delayed swap reversed it.

**Cause.** The second call found the gate as it should be and wrote nothing, so the ETag of the delayed swap stayed valid.

**Fix.** Both calls write the cluster record even if the gate is unchanged. That costs one PUT.

**Test.** `TestDelayedGateSwapDoesNotUndoALaterCall`.

**What remains.** Rollback can end although no write in a new format was acknowledged. The gate must be committed before such a write is sent,
and the bucket has no transaction over two objects, so the write can fail afterwards. Reopening the gate would need proof that no other
writer has seen the commit. For the same reason, an armed gate that is recovered from its shadow counts as committed.
`TestKnownBugRefusedFirstWriteEndsRollback` shows the first.

**Why rollback cannot end exactly at the acknowledgement.** In one execution, a proxy acknowledges the first new-format write, and every node crashes. In another, every node crashes just before that
acknowledgement is sent. The bucket and etcd are equal in both, and an old binary must be refused in the first. So it is refused in the second.
Likewise, a cluster record that is lost between its commit and the update of its shadow leaves the same shadow as one that is lost while armed.

A proxy asks each log for backpressure, damage and an owner before it commits the gate, so those refusals keep the rollback. A write that a log refuses after that check, or that fails, does not.
The owner could commit the gate later, after its admission. That would narrow the interval without closing it, by the argument above, and was not built.
An owner of a released binary would not commit it, and in a cluster with data, conversion commits the gate right after `finalize` unless it is paused.

A downgrade from generation 3 while none of its features is in use would soften the consequence, and not the promise. It needs a proof that no record, log chunk or snapshot uses one, and is a new operation, so it was not built.
