# BUG-306: a log moved from a working owner to one that could not activate

**Finders.** Independent testers (models) of the log, the upgrade and outside services.

**Symptom.** Reads failed while the bucket refused PUTs, and after a move for balance at the start of a bucket outage. Writes failed
after a short pause of an owner while etcd was full.

**Cause.** A takeover writes to the bucket and to etcd. The leader judged both by earlier reads.

**Fix.** The leader takes a log from a known owner only directly after it has written to both. It repeats a failed probe until it
succeeds, and `status` shows the error at the leader. The successor's write to etcd has the same timeout as the probe's, 2 s instead of 1 s.

**Test.** `TestLogStaysWithItsOwnerUnlessASuccessorCanActivate`.

**Cost.** The failover of a log takes one write to etcd and one PUT longer; not measured.

**What remains.** If an outage begins between the probe and the successor's fence, the log has no owner until it ends, and its reads
are refused. The previous owner cannot continue, because its attempt to release the log has an unknown outcome.
`TestKnownBugOutageAfterTheProbeMovesALog` shows it.
