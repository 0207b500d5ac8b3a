# BUG-2332: a busy log moved back and forth between equal nodes

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** A bulk load that filled its owner's link moved the log 4 or 5 times in 75 s, between two of four nodes.

**Cause.** A probe waits behind the node's work, so each owner was slower than its idle peers. An ejection always ended after 30 s.

**Fix.** If an ejected owner is fast within 10 s of losing a log, the log's next owner may be up to 4 times as slow for 2 minutes. If it is slow, the log does not move for balance either, and the next such hold is twice as long.
A node that is ejected again within a minute of its return stays out twice as long. [The options](../control/stalled-nodes.md).

**Tests.** `TestLogThatSaturatesEachOwnerStaysWithTheSecond`, `TestLogThatSlowsEveryOwnerStaysTwiceAsLongAfterEachMove`, `TestNodeThatIsSlowAgainAtEachReturnIsEjectedTwiceAsLong` and `TestSuccessorOfANodeThatStaysSlowWithoutItsLogsIsEjectedAsUsual`.

**Cost.** A log still moves once, which is how its load is told from a weak machine, and again at the end of each hold. A real delay of its next owner, of a similar size, is tolerated until then. A new leader forgets the holds.
