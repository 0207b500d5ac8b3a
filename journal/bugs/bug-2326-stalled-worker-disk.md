# BUG-2326: a data node with a stalled cache disk kept its merge for 12 hours

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** The stuck merge claimed its inputs, so their dead rows stayed, and writes were refused while the other data node was idle.

**Cause.** Only a missing report, a bucket error or `taskTimeout` ended a task.

**Fix.** A worker that reports a stalled disk, as in [BUG-2325](bug-2325-stalled-query-disk.md), loses its tasks and gets no new one. The last worker of a capability keeps them: its disk may only be slow, and a task that is cancelled again and again never ends.
That covers the flushes of a log owner too. [The options](../control/stalled-nodes.md).

**Test.** `TestWorkerWithAStalledDiskLosesItsTasksUnlessItIsTheLastOne`.

**Cost.** A stall of over 10 s discards that worker's running tasks, and one of over 40 s moves its logs.

**Regression, never released.** An independent tester (a model) of the fix showed that a stream node with a stalled disk took no log when its peer crashed, so writes failed for the whole stall.
A log needs no disk, so such a node is now its last resort (`TestLogNodeWithAStalledDiskTakesTheLogsOfACrashedPeer`).
The same tester then stalled both nodes' disks, and all logs moved every 30 s. That fault now counts against an owner only while another log node has none (`TestLogsStayWhileTheDisksOfAllLogNodesAreStalled`).
