# BUG-815: Node's search iterator ended early in a rollback

The fix of [BUG-788](bug-788-rolled-back-proxy-ignores-the-token.md) caused it; no release had it.

**Finder.** An independent tester (a model) of load balancers.

**Symptom.** In a rollback to a3fa6a5 without writes, up to 18 of 115 iterators omitted rows. They had expired, which the SDK takes for the end.

**Cause.** Beside a released proxy, Node got an ID for which a query node adds the output fingerprint. One of a3fa6a5 does not add it, so the handle no longer matched.

**Fix.** Node always gets an ordinary ID.

**Test.** `TestIteratorOfNodeSurvivesTheRollbackOfItsQueryNode`.

**Cost.** Beside a released proxy, a Node iterator that has lost its view compares only keys and vectors, as in a3fa6a5. Its other fields can then have newer values.
