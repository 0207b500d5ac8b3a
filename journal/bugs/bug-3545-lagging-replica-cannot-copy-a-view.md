# BUG-3545: a replica that lags a flush behind cannot copy a view

**Finder.** The developer (a model) of the fix of BUG-3541, by reading. It is fixed in part.

**Symptom.** Only one replica has a search iterator's view, so a crash of that one expires the iterator.

**Causes.** The [announcement](../search/announced-first-pages.md) keeps states that the second replica has had.

1. A replica that loads a flush before it has read the log up to the first page never has that state.
2. A paused replica did have it, but the proxy had sent the copy elsewhere. After the crash, the proxy first sends a page without its views, and that attempt removed the announcement before the second one could use it.

**Fix.** While a page is announced, a load first waits up to 1 s for the log records that it would skip. Only a first page, or a request that states its views, removes the announcement.

Each number is the expired iterators of 24, after a flush and a crash of the first replica, on real processes.

| The second replica, during the first pages | Before | After |
| --- | --- | --- |
| Is paused for 1.5 s | 0, 0, 0, 0, 0, 0 | |
| Is paused for 3.5 s | 0, 10, 0 | 0, 0, 0 |
| Is paused for 8 s | 10, 14, 12 | 0, 0, 0 |
| Gets the log 0.9 s late | 14, 11, 13, with only the second cause fixed | 0, 0, 0 |

An independent tester (a model) showed that the row for 8 s holds only for first pages early in the pause. After about 4 s the node has left the routing, and 20 of 20 iterators then expired, as in 0.8.0.

**Wrong guesses.** We blamed the pause on the first cause, but a resumed node had read the log before each load. We also suspected a stale first replica, but every page is a Strong read.

**Cost.** A load that would skip log records scans the keys of the node's retained views. If a page is announced, it can start 1 s later. The bound is needed because the replica can depend on that load:
its log can be trimmed, or its unflushed rows at their limit. No search or write does more work.

**Open.** The second replica has no view if it is down or cut off at the first page, if the log is over 1 s later than the flush, if the limits drop the announcement, or beside nodes of 0.7.0.
By reading, a replica that was paused gets its copy only with the next page, so the announcement can expire first: after twice the page's timeout, and at least 30 s.
A repeat of the first page needs the answer of the node that is slow or absent. A complete fix sends the missing rows from the first replica; see [BUG-404](bug-404-search-iterator-expires.md).

**Tests.** `TestReplicaWithAnAnnouncementReadsTheLogBeforeItLoadsAFlush`, `TestPageWithoutItsViewsKeepsTheAnnouncement` and `TestOnlyAnAnnouncementDelaysALoadAndOnlyForABoundedTime`.
`TestKnownBugReplicaThatLagsAFlushBehindAFirstPageCannotCopyItsView` is an expected failure.
