# BUG-2407: a canary that could not reach the leader hung the run and its rollback

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** A query node with a wrong token registered in etcd. `upgrade run` ignored `--start-timeout`, and `upgrade rollback` then restarted no node, or all but that one.

**Cause.** Every listed node counted as joined, and only a node with a permit was stopped. The leader applied the request to the node's previous process, or refused it for all nodes.

**Fix.** `--start-timeout` lasts until a node works. An outdated node that has not reported is restarted without a permit, and is left out of the requests. The leader compares the incarnation. [The bounds of a rollout](../control/rollout-waits.md) has the rules.

**Test.** `TestCanaryThatIsListedAndDoesNotWorkHaltsTheUpgrade`, `TestOutdatedNodeThatHasNotJoinedRestartsWithoutAPermit`, `TestDrainRequestIsNotAppliedToThePreviousProcessOfANode`, and the `TestBadRelease` tests on processes.

**Cost.** A query node that serves no replica and gains under 32 MiB of memory in `--start-timeout`, as in a long first download, now halts the run, which can be repeated.
