# BUG-622: a waiting command undid `node drain --cancel`

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** The cancellation succeeded, and a `node drain` or `node decommission` in another terminal repeated its request.

**Cause.** The command could not tell a cancelled request from one that a leader had lost.

**Fix.** The node's status shows the cancellation, and the command fails.

**Test.** `TestWaitingCommandsDoNotRepeatACancelledRequest`.

**Later.** A failover hid the cancellation until [BUG-2841](bug-2841-limits-of-the-operators-commands.md) stored it.
