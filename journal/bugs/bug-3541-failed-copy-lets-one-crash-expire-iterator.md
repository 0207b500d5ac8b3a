# BUG-3541: one crash expires an iterator whose copy has failed

**Finder.** The tester (a model) of [BUG-3540](bug-3540-failed-copy-lets-restart-expire-iterator.md).

**Symptom.** A flush fell inside the first pages of 24 search iterators, and one replica was then killed. Between 3 and 7 expired.

**Cause.** The peer builds its copy after every shard has answered the first page. By then the flush has dropped rows of the view.

**Fix.** The proxy announces the first page to that peer, which keeps each view that a load replaces until the copy arrives, and restores the copy from one of them.
See [announced first pages](../search/announced-first-pages.md), also for the cost. [BUG-3545](bug-3545-lagging-replica-cannot-copy-a-view.md) is what remains.

**Tests.** `TestAnnouncedFirstPageIsRestoredAfterFlushes`, `TestAnnouncementRetainsTheViewThatALoadReplaces` and `TestFirstPageIsAnnouncedToTheReplicaOfItsCopyBeforeItsAnswer`.
The bounds have `TestAnnouncementWithoutACopyExpires`, `TestAnnouncementEvictsNoViewOfAnIterator` and `TestUnansweredAnnouncementsAreBoundedAndDelayNoFirstPage`.
