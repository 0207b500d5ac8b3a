# BUG-2314: mass deletes in many collections ended the log owner

**Finder.** An independent tester (a model) of 0.6.0, at its limits.

**Symptom.** Sequential deletes of 500,000 keys from each of 60 collections ended an owner with 1 GiB.

**Cause.** The table of recently written keys was bounded for each collection and log, and their sum was not.

**Fix.** An owner's keys may take a twelfth of its memory, at 64 bytes each. Above that, a log with more than an equal share evicts windows, and raises their tables' starts, so it hides no conflict. The peak was 404 MiB.

| Order of eviction | Verdict |
| --- | --- |
| The oldest window | Rejected: a bulk load would make the slow deletes of quiet collections conflict. |
| The largest | Rejected: that is often the one just written, which every concurrent write's token precedes. |
| The highest product of both | Chosen. |

**Test.** `TestKeysOfAllCollectionsCountTowardTheOwnersMemoryLimit`, with 1 and with 40 collections.

**Cost.** Two atomic loads and a store per append. An owner of 1 GiB remembers about 1.2 million keys, and a write whose token is older than its collection's keys takes a new one.
