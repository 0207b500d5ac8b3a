# BUG-2819: the first traffic on a cold cluster is slow

**Finder.** The project's own runs at 101 and 250 million rows.

**Symptom.** After a load or a start of the whole cluster, the first 4 s of traffic had a p99 of 2.5 s, and searches failed or were repeated.

**Cause.** The efforts and the filter uses were only in the memory of running nodes. So the first searches ran at effort 8 beside urgent audits, while the query nodes built the structures of a first use. [Those structures cost the most.](../search/cold-traffic.md)

**Fix, for a start of the whole cluster.** The leader keeps both in etcd. The query nodes then use 2.8 instead of 5.0 CPU seconds in the first 5 s.

**Open: the first traffic after a load.** The linked entry has the options. It is a matter of time, so no test shows it.

**Tests.** `TestEffortsAndFilterUsesSurviveARestartOfAllNodesUnlessTheirValueIsDamaged`, `TestOutdatedStoredEffortsDoNotChangeThoseOfRunningProxies`, `TestSearchThatWasParkedWithoutAConnectionGetsItsEffort`.

**Cost.** One more read of etcd for each term, and a write for each change.
