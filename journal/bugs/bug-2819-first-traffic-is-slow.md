# BUG-2819: the first traffic on a cold cluster is slow

**Finder.** The project's own runs at 101 and 250 million rows.

**Symptom.** After a load or a start of the whole cluster, the first 4 s of traffic had a p99 of 2.5 s, and searches failed or were repeated.

**Cause.** The efforts and the filter uses were only in the memory of running nodes. So the first searches ran at effort 8 beside urgent audits, while the query nodes built the structures of a first use. [Those structures cost the most.](../search/cold-traffic.md)

**Fix, for a start of the whole cluster.** The leader keeps both in etcd. The query nodes then use 2.8 instead of 5.0 CPU seconds in the first 5 s.

**Open: the first traffic after a load.** In [the full-size run of 0.8.0](../measurements/where-the-time-goes-in-0.8.0.md), no search preceded the traffic. 740 searches failed by their timeout of 10 s, all sent in the first second, and the median was 2.2 s for 4 s.
The query nodes used 16 CPU ms per search instead of 6.6: they ran at effort 8, and built the structures of a first use. Nothing is stored for a collection that nobody has searched. `needs.listSearchedTargets` orders codes only for a use that a read has confirmed,
and `Replica.copySearchedRanges` makes only columns resident that a search has used.

**Tried.** [Preparing a collection once its writes are idle](../search/cold-traffic.md#preparing-an-idle-collection) saves a quarter of the first second's CPU time. It comes too late for traffic that follows a large load at once, and is not applied.

**Left to try.** Let the leader start that preparation at the end of a first load's indexing. `TestCodesAreOrderedByAFieldOnceASearchHasFilteredOnIt` asserts today's rule, and would change with it.

**Tests.** `TestEffortsAndFilterUsesSurviveARestartOfAllNodesUnlessTheirValueIsDamaged`, `TestOutdatedStoredEffortsDoNotChangeThoseOfRunningProxies`, `TestSearchThatWasParkedWithoutAConnectionGetsItsEffort`.
`TestKnownBugReplicaThatWasNeverSearchedLacksItsOrderedCodes` is an expected failure, and the same check passes after one search. It covers neither the resident vectors nor the effort.

**Cost.** One more read of etcd for each term, and a write for each change.
