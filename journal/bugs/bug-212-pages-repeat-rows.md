# BUG-212: pages by offset repeat rows of an unchanged collection

**Finders:** independent testers (models) of reads and of the documented limits.

**Symptom.** Without any write, pages repeated a row in up to 42 of 200 searches after a rebalance, 44 of 2,400 after a merge and a restart, and 15 of 3,000 across a conversion.

**Cause.** A page repeats the searches of the earlier ones, and [needs the same hits](../search/offset-pages.md). Three things changed them:

| Dependence | Fix |
| --- | --- |
| Filter estimates and regions sample rows by position, and the order within a merged list followed the replica's history. | A merged list is ordered by the hashes of its keys. A change of a node's groups also schedules the idle rebuild. |
| A row whose code bound exceeds its distance was found only if the threshold was still high, and that falls later in index version 2. | Such a row counts with its bound, and is a hit only if a search in the order of the bounds would have scored it. |
| An exact scan had another price in each version, and so the plans differed. | Both use the price of version 2. |

**Rejected option.** Rebuilding after each merge, instead of ordering the rows, would leave the replicas different until then.

**Tests:** `TestMergedIndexDoesNotDependOnTheOrderOfShardsOrSegments`, `TestHitsDoNotDependOnTheIndexVersion`. The three scripts find no repeat.

**Cost.** The mean of the 85 recalls that the recall tests log fell from 0.9960 to 0.9955, and the lowest from 0.981 to 0.979. A merge sorts each list, and version 1 scans exactly for
more filters; neither was timed.

**Remaining.** Pages can still repeat a row if the index itself changes between them: at a flush, a new codebook, the idle rebuild, a move of replicas or a new scalar index
(`TestKnownBugHitsDoNotChangeWhenTheRowsAreIndexed`). By the code, a conversion can still change a rare search: one that abandons its probing near the cost limit, or has regions, or a key list or `range_filter` on several nodes.

**Why no server can prevent that.** Let a search have the first page P before the index changes, and another first page Q afterwards. Q has a row r that P lacks. One client reads P and a second
reads Q, and both then read all later pages. Their requests are identical, since an offset carries no state, and can arrive on any proxy or share a connection. The first client must get r and the
second must not, so either answer is wrong for one of them. P and Q must therefore be equal for every codebook and placement. A first page is an ordinary search, so no search could let the index
decide which rows it misses.

| Rejected option | Why |
| --- | --- |
| Make every search exact | It removes the index. `exact` already offers that per search. |
| Keep the previous index for later pages | The second client then gets r twice. |
| Omit the rows of both P and Q | Each client loses a row, which it cannot notice, unlike a repeat. |
| Remember first pages by connection | A pool or a reconnect loses them, and after a write they would displace the current rows of a Strong read. |

**Experiment.** The argument leaves only searches whose hits are a function of the rows. With every search forced to scan all vectors, the expected failure no longer occurred,
and four tests of `internal/search/ivf` that specify the use of the index failed, among them that of `probe_count`. The change was not kept. So a fix exists, but none with an approximate search.

**Failed attempt: remembered pages.** A prototype kept the returned keys of each search per connection, and answered a later page with the best hits that were not among them. Clients read two pages
for 400 queries on 30,000 unchanged rows, which got their first index meanwhile. The table gives the queries that repeated a row, and those whose first page the index had changed.

| Client | Without the prototype | With it, and connections that last | With it, and the usual connections |
| --- | --- | --- | --- |
| Has its own connection | 13 of 16 | 0 of 11 | 19 of 21 |
| Shares it with one that repeats the first page | 13 of 16 | 6 of 11 | 13 of 21 |
| Reads both pages after the change, the second on a connection that saw the search before | 0 of 16 | 11 of 11 | 0 of 21 |

A proxy ends each connection after 10 to 60 s to balance the load, and the pymilvus clients of one process share one. With lasting connections, the prototype fixed one case and broke another. After a
delete of the first page's rows, it also returned the current first page for `offset=10`. It was not kept.

**Single triggers.** The argument applies to each change of the index: a trigger disappears only if no first page depends on it. We examined these by the code, and changed none.

| Trigger | What its removal needs |
| --- | --- |
| A codebook, also the first one | Exact searches, as above. |
| A node of another release | The same hits as that release, whose recall is too low ([BUG-207](bug-207-recall-of-correlated-rows.md)). A tester saw 2 to 6 repeats in 200 series beside a replica of a3fa6a5. |
| A flush, the idle rebuild, a move | A method, a stopping point and a pruning margin that do not depend on how the rows are divided into indexes and nodes. That is possible in principle, but replaces the planner. |
| A new scalar index or copied field | The same, or a first search that waits for the build. Waiting does not suffice, because a node that is short of memory omits these structures. |

## The regression by audits

**Finder.** Two of those testers' scripts, which had passed on d58eb88, failed on 0.6.0 even without their triggers.

**Symptom and cause.** 46 of 3,000 searches of unchanged rows repeated a row. Their first pages had made the class busy, and audits lowered its effort before the later pages.

**Fix.** [An effort falls only together with a write](../search/offset-pages.md#the-effort). That entry has the cost, and the proof for what remains.

**Tests.** `TestEffortOfUnchangedRowsOnlyRisesAndOnlyForALowRecall`, `TestAuditsOfAllProxiesMakeOneCalibrationThatSurvivesRestarts`, `TestOnlyAppendedRowsCountAsWrites`, `TestProxyThatHasLostItsLeaderLowersNoEffort`.
