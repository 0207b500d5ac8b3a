# BUG-2415: a failed restart command left nodes drained

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** After a command failed as `ssh` does with a wrong key, `upgrade run` exited, and one node of each role stayed out of service without a message.

**Cause.** A node counted as stopping from the start of its command, and a halt skipped such nodes.

**Fix.** A halt waits for the commands of the nodes that still run, and cancels the drain of each process that outlives its command. The coordinator keeps the permit of one that has received SIGTERM.
If the wait is interrupted, the error names the nodes.

**Test.** `TestNodeWhoseCommandHasNoEffectReturnsToService`, `TestFailedRolloutWaitsForARunningCommandOrNamesItsNode`.

**Cost.** None: `seguectl` waited for the commands before.
