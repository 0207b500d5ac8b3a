# BUG-731: a drained stream node took the logs again, but never flushed

**Finder.** An independent tester (a model) of the runbooks.

**Symptom.** After `node drain stream-1` and a crash of stream-2, `snapshot create` hung, and writes were refused at 1 GiB unflushed. A drained data node likewise ran no task after its peer's crash.

**Cause.** The fixes of BUG-620 and BUG-659 changed the placement of logs. The pool of workers still excluded every node with a drain permit.

**Fix.** A drained node that has not received SIGTERM stays a worker while no undrained one has one of its capabilities.

**Test.** `TestDrainedNodeGetsTasksOnlyWhileNoOtherWorkerHasItsCapability`.

**Cost.** Stopping such a node cancels its tasks, which are repeated.
