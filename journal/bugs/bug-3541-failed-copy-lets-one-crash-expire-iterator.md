# BUG-3541: one crash expires an iterator whose copy has failed

**Finder.** The tester (a model) of [BUG-3540](bug-3540-failed-copy-lets-restart-expire-iterator.md). It is open.

**Symptom.** A flush fell inside the first pages of 24 search iterators, and one replica was then killed. Between 3 and 7 expired.

**Cause.** The peer builds its copy after every shard has answered the first page. By then the flush has dropped rows of the view.

**Options.** None was built.

| Option | Limit |
| --- | --- |
| Send each shard's copy at that shard's answer | It covers a pause of another shard, and no slow scan. |
| The peer retains its own view when the first page is sent | That view can precede the first page's, which then cannot be restored from it. |
| Await the copy, and repeat the first page after a mismatch | Each first page waits for the peer, and one that is longer than the flush interval never succeeds. |
| Announce the first page to the peer, which keeps its last view before each flush until the copy arrives | It looks complete, and needs a new request and a hook in the replica's load. |

**Test.** `TestKnownBugFlushDuringAFirstPageLeavesOneReplicaWithItsView`.
