# BUG-619: an unreachable replacement counted towards a drain permit

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** In a rolling restart with a certificate for another host name, every query or stream node got its permit, and all reads or
writes failed. `status` showed nothing.

**Cause.** A node counted by its own report, which uses its outbound connection.

**Fix.** A query node, log node or coordinator counts only after the leader has called its port. After two failed calls, `status` shows its
fault, and its replicas do not count as serving.

**Test.** `TestUnreachableReplacementDoesNotCountTowardsAPermit`.

**A node that becomes unreachable later.** The leader called a query node only until its first answer. Before each grant, it now calls every node that shares a capability with the draining one, and
counts none whose last call failed (`TestPermitDoesNotCountANodeThatHasBecomeUnreachable`). A silent node delays such permits once, by up to 3 s.

## Follow-ups

An independent tester (a model) of failover found both.

| Bug | Symptom and cause | Fix | Test |
| --- | --- | --- | --- |
| BUG-654 | A shard stayed unloaded, because the leader alone could not dial the only remaining query node. | That node gets a shard without another running node or candidate. A reachable node later gets an extra replica. | `TestUnreachableQueryNodeGetsOnlyAShardWithoutAnotherCandidate` |
| BUG-658 | Data nodes with a wrong address got their permits, because the leader did not call them. | It also calls data and index nodes. | `TestUnreachableWorkerDoesNotCountTowardsAPermit` |
