# BUG-2829: a proxy that had lost the bucket kept a dropped user

**Finder.** A review (by a model) of the known limits, by reading. An independent tester (a model) of the release 0.6.0 then showed it on a cluster.

**Symptom.** 45 s after `drop_user`, the user queried and deleted rows through that proxy.

**Cause.** The bucket was a proxy's only source of the record.

**Fix.** After 500 ms without an answer, a load also asks the leader, a log node and a query node to read the record. See [the design](../protocol/access-record-history.md).

**Test.** `TestProxyWithoutTheBucketLearnsOfARemovalFromAnotherNode` and `TestProxyWithoutTheBucketReadsTheUsersThroughAQueryNode`.

**Cost.** While the bucket is slow or down, each load of a proxy causes up to three more. A node token can now fetch the password hashes.
