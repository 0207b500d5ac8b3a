# BUG-2601: a first load left most cores idle

**Finder.** The full-size run of 0.6.0, and an independent tester (a model) who reduced it to a case.

**Symptom.** A restarted query node answered no reads for 11 s, and used 1.4 of its 5 cores meanwhile.

**Cause.** Each phase had a limit of half of the processors, whether or not the node had reads. The key index, the sort of a field and the resident copies had one goroutine.

**Fix.** The first loads of a node share one pool, and each of those phases uses it. [The entry](../search/first-load.md) has the gain of each change.

**Tests.** `TestFirstLoadHasEveryProcessorUntilAReplicaServes`, `TestLoadDoesNotPauseForItsOwnThreads`, `TestNestedRangesFillThePoolAndFollowItsLimit`.

**Cost.** Nodes that share a host and restart together have a higher peak of CPU use. They still pause while the host is saturated.
