# BUG-622: a waiting command undid `node drain --cancel`

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** The cancellation succeeded, and a `node drain` or `node decommission` in another terminal repeated its request.

**Cause.** The command could not tell a cancelled request from one that a leader had lost.

**Fix.** The node's status shows the cancellation, and the command fails.

**Test.** `TestWaitingCommandsDoNotRepeatACancelledRequest`.

**Limit.** Only the leader that has received the cancellation shows it, so a failover before the command's next poll hides it.
