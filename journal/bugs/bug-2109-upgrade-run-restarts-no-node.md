# BUG-2109: `upgrade run` reported restarted nodes, and a removed token stayed valid

**Finder.** An independent tester (a model) of the operator's manual.

**Symptom.** The command printed `the restarted nodes are observed` and exited with 0. No process had restarted.

**Cause.** It restarts only the nodes of another build, and reported its stages also for none. The manual named no other rolling restart for a rotation.

**Fix.** Proxies apply a change of their client token files within 2 s. The command says that it has restarted no node, and what does. See [the design](../control/token-rotation.md).

**Test.** `TestChangedTokenFileAppliesUnlessItIsInvalid` and `TestRunWithoutAnOutdatedNodeReportsNoRestart`.

**Cost.** A proxy reads two small files each second.
