# BUG-3302: an added query node did not end a wait for capacity

**Finder.** An independent tester (a model) of restarts under load, before the release of the trial.

**Symptom.** With 16 shards on two nodes at 60% use, the blocker said "add a query node". Two added nodes stayed empty, and the permit never came.

**Cause.** Nothing is rebalanced while a drain is requested, and temporary replicas could add only a quarter, or one, to the replicas of a node.

**Fix.** A node may also fill up to the bytes that the restarting node holds, less in proportion if its memory limit is lower. After a failed trial, a target may reach 100% of its cores if none stays below 80%.
Rebalancing during the drain was rejected: its moves take their sources from any node, and with one added node it leaves a third of the shards on the two old ones alone.

**Test.** `TestAddedNodeTakesTheCopiesThatItsMemoryAllows`.

**Cost.** A node with few replicas may load as much as a whole node holds, and drops it after the restart.
