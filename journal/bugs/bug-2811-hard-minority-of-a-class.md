# BUG-2811: a hard minority of a class can have a low recall (open)

**Finder.** An independent tester (a model), with [queries for attributes that the lists do not follow](../search/hard-queries.md#queries-far-from-every-centroid).

**Symptom.** 5% of a class's queries had a recall of 0.68, while `status` showed 0.98. A constant of the stopping rule now covers that shape, but nothing detects another one.

**Cause.** Audits test the mean loss of a class, and all its queries have one effort.

**Test.** `TestKnownBugHardMinorityOfAClassReachesTheTarget` gives the controller simulated losses. It does not show a data set.

**Options.** We examined these by the code and by earlier measurements, and built none.

| Option | Obstacle |
| --- | --- |
| Also bound a quantile of the losses | Losses alone do not identify a kind of query. The worst queries of any class are such a minority, so this raises the effort of every search, at up to 1.75 times the CPU time for effort 8. |
| A class for each range of the ranking's difficulty | A request has one effort, so a batch needs a field with one per vector, and the proxy must rank before it selects the effort. Each range needs its own proof at the default effort. The difficulty [does not separate](../search/search-effort.md) the hard queries of every shape. |

The second option would have caught the tester's shape, and is the one to try. A minority that no property of the request or of the ranking reveals cannot have an effort of its own.
