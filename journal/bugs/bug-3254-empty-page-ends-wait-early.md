# BUG-3254: an empty page ends the wait for an iterator that continues

**Finder.** A developer (a model), with an independent tester's run of four SDKs, after the fix of BUG-3250.

**Symptom.** One of about 50 iterators of the first protocol, that of pymilvus's `Collection`, raised an expiry at its end during a decommission.

**Cause.** By reading: the proxy took each empty page for the last. That SDK searches up to 20 more times before it returns its last rows, and 21 times in the next call.

**Fix.** Only an empty page of the second protocol ends an iterator. See [departing replicas](../search/departing-replicas.md).

**Test.** `TestEmptyPageEndsOnlyAnIteratorOfTheSecondProtocol`.

**Cost.** Such an iterator delays a restart or a move for `--iterator-pause` after its end.
