# BUG-2506: a small hybrid result is refused as too large

**Finder.** An independent tester (a model) of the clients.

**Symptom.** A hybrid search for 10 short titles exceeded 100 MiB.

**Cause.** The nodes returned the whole dynamic field of every hit of every search.

**Fix.** After that refusal, the proxy repeats the searches without output fields, cuts the page, and reads its rows by key from the same view. See [retained views](../search/retained-views.md). Without a pin the refusal stays, since the rows could have changed.

**Test.** `TestHybridSearchWithASmallResultIsReadInParts`.

**Cost.** Such a call searches twice.
