# BUG-3545: a replica that lags a flush behind cannot copy a view

**Finder.** The developer (a model) of the fix of BUG-3541, by reading. It is open, and a package test shows it.

**Symptom.** Only one replica has a search iterator's view, so a crash of that one expires the iterator.

**Cause.** The [announcement](../search/announced-first-pages.md) keeps states that the second replica has had. One that loads a flush before it has read the log up to the first page never has that state.
One that loads the flush before the announcement arrives has lost it, which a stale first replica makes likelier. The announcement is also skipped beside nodes of 0.7.0, and its views are dropped at the limits.

**Options.** None was built. A repeat of the first page after a mismatch needs the peer's answer, and the peer is the slow node here. A complete fix sends the missing rows from the first replica.

**Test.** `TestKnownBugReplicaThatLagsAFlushBehindAFirstPageCannotCopyItsView`.
