# BUG-3252: an unreported view delays no move

**Finder.** A developer (a model), by reading, while fixing BUG-3250.

**Symptom.** In a simulation, the move of an only replica lost the view of an iterator that had begun just before its target served.

**Cause.** The wait began when the target reported, while proxies still had one address. A query node reports once a second.

**Fix.** The wait begins with the node's first report after every proxy has the routing. A first page that overlaps a change of the routing is copied to both choices. See [departing replicas](../search/departing-replicas.md).

**Test.** `TestMoveWaitsForAViewThatBeginsAfterTheLastReportOfItsSource`, `TestReplicaThatBeginsToServeDuringAFirstPageGetsItsView`.

**Cost.** Up to a second for each permit and each move.
