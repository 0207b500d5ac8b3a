# BUG-306: a log moved from a working owner to one that could not activate

**Finders.** Independent testers (models) of the log, the upgrade and outside services.

**Symptom.** Reads failed while the bucket refused PUTs, and after a move for balance at the start of a bucket outage. Writes failed
after a short pause of an owner while etcd was full.

**Cause.** A takeover writes to the bucket and to etcd. The leader judged both by earlier reads.

**Fix.** The leader takes a log from a known owner only directly after it has written to both. It repeats a failed probe until it
succeeds, and `status` shows the error at the leader. The successor's write to etcd has the same timeout as the probe's, 2 s instead of 1 s.

**Test.** `TestLogStaysWithItsOwnerUnlessASuccessorCanActivate`.

**Cost.** The failover of a log takes one write to etcd and one PUT longer; not measured.

## An outage after the probe

If an outage began between the probe and the successor's fence, the previous owner gave up after 2 s, and the log's reads were refused until the outage ended.

**Fix.** A reassigned owner that has not begun to write a release states the end for as long as etcd renews its lease. That is as safe as an owner that has missed its reassignment: the successor either gets its confirmation,
or changes the ownership key and outlasts the lease. After 2 s it no longer asks the successor to wait. Readers ask the previous owner until the new one has answered, instead of for 2 s.

**Tests.** `TestPreviousOwnerStatesTheEndUntilItsSuccessorReachesTheBucket` fails without the fix. `TestOwnerThatWaitsForItsSuccessorStopsAtOnce`.

**Cost.** No request in a normal handover.

## An outage before a release

An idle owner whose successor did not call within 150 ms, or ran the first release, sent a release even during an outage, and so stopped stating the end.

**Fix.** It first reads from the bucket, and keeps its lease and its offer of a handover until that read succeeds. A node that stops does not wait.

**Tests.** `TestOwnerSendsNoReleaseDuringAnOutage`, which has the case of the earlier expected failure, and `TestOwnerStatesTheEndInAnOutageWhileItsSuccessorIsLate`. Both fail without the fix.

**Cost.** One GET if no successor has called within 100 ms.

**What remains.** An outage that begins between that read and the release's response (`TestKnownBugOutageDuringAReleaseStopsReads`). The PUT may have been applied, and a successor that finds it acknowledges writes
without changing the ownership key, so a stated end could be stale. Never sending a release would leave the log without an owner whenever the successor lacks etcd.
A node that starts during the outage does not know the previous owner, and one that stops states nothing.

## No release for a late successor

That release served two successors: one of the first release, which can no longer join, and one without etcd, which could not learn its predecessor's address. A node now remembers that address from the previous assignment.

**Fix.** A running owner waits for its successor's call for as long as it has a lease. It writes a release only when it stops, or when the log has no owner or returns to it.

**Tests.** `TestReadsContinueIfAnOutageBeginsWithThePutThatFollowsAReassignment` replaces the expected failure and `TestOwnerSendsNoReleaseDuringAnOutage`, whose successor ran the first release.
`TestOwnerWritesAReleaseIfItCannotWaitForItsSuccessor` replaces `TestOwnerWritesAReleaseIfNoSuccessorCalls`. The handover model permits a release at any time, so it covers the new rule.

**Cost.** A successor that cannot reach its predecessor outlasts the lease, which takes 1.1 s. One of an earlier release waits while it lacks etcd.
