# BUG-2805: a coordinator of an unsupported release leads if it starts alone

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** A coordinator of a3fa6a5 or fe14de3 that starts while no other one runs is elected, and stores its epoch in every record. It can then delete files by its own rules, without the pins of the nodes that refuse it.
By reading a3fa6a5, it raises a trim point only if a log owner reports to it, which no current node does.

**Cause.** It has the bucket's credentials, and nothing that it reads tells it to stop.

**State.** Open. A fix must be a stored value, because no current process need be running. That value must stop both releases, and must not stop d58eb88, which may also start alone after a rollback.
The start-up code of a3fa6a5 and d58eb88 was compared for such a value. No candidate was built, because each fails in that source:

| Value | Why it fails |
| --- | --- |
| Version 2 of the cluster record or the directory | d58eb88, cb30d00 and 5ea03d1 also open only version 1. |
| A later gate or `converted_generation` | Both releases are generation 2, and run the same checks. |
| A leader key without a lease | Both have the same `isLeaseSilent`, so neither would revoke the key. |
| Other values of `cluster-id` or `etcd-id` | Both compare them with the cluster record in the same way. |
| An assignment that cannot be decoded | Both log a warning and continue. |
| A permanent registration without pins, which stops garbage collection | It also stops that of d58eb88, and current nodes wait at their start for an unsupported node that does not answer. |

Running nodes could occupy the leader key while such a coordinator is registered. That loses the race with its election, and does nothing in a stopped cluster.
So the bug lasts as long as d58eb88 is supported. Generation 3 refuses all three releases, and new credentials exclude the old binaries in any generation.

**Test.** `TestKnownBugLoneCoordinatorOfAnUnsupportedReleaseChangesTheBucket`, an expected failure with the real binaries.
