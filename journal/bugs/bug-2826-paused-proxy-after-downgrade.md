# BUG-2826: after a downgrade, a paused proxy's write stopped its shards

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** A proxy was paused through a downgrade and a restart of the log owner on d58eb88. Its next writes were acknowledged in version 2, and the generation 1 replicas then answered no read.

**Cause.** Only log owners compared a record with the gate, and those of d58eb88 and cb30d00 do not.

**Fix.** An owner states that it checks. For any other, the proxy reads the gate once after it has a token of that owner's term, and compares the records itself. Only that term accepts the token.
If the downgrade began before that read, the proxy encodes again. If it begins later, its barrier reaches the same owner, which refuses newer records or cancels the downgrade. No step depends on time.

The review proposed to end a downgrade only when every proxy has reported or is dead. A paused proxy looks dead, so that would either wait for ever after a crash or leave this case open.

**Tests.** `TestClientThatHasMissedADowngradeSendsNoNewerRecordToAnUncheckingOwner`, `TestOwnerThatChecksVersionsCostsNoReadOfTheGate`.
On real processes, with 10 inserts waiting at the paused proxy, a count then timed out with 0.7.0 and returned all 11 rows with the fix, in one run each.

**Cost.** In generation 2, beside an owner up to 0.7.0, a proxy's first write after each move of a log waits for one GET, and fails if that proxy cannot read the cluster record.

**What remains.** A paused proxy of a release up to 0.7.0 still does it. Both binaries of that case are released.
`TestKnownBugEarlierProxyThatHasMissedADowngradeLogsANewerRecord` shows it with a client and an owner that act like them.

**Why no later release can fix it.** In one execution the old proxy has crashed before the downgrade, and in another it is paused. Its lease has expired in both, and it has sent nothing. The downgrade must end in the first, so it ends in the second.
After the restart, the proxy, the owner and the replicas all run released binaries. That owner compares no record with the gate, so nothing that the downgrade stores can make it refuse only this proxy.
