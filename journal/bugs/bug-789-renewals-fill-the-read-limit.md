# BUG-789: renewals of view copies filled a collection's read limit

A fix of [BUG-404](bug-404-search-iterator-expires.md) caused it; no release had it.

**Finder.** An independent tester (a model) of write bursts.

**Symptom.** With `--max-concurrent-reads 1024`, six iterating clients and one paused query node, up to 39 of about 255 searches were refused.

**Cause.** Each page started a read on the second replica. No client waited for it, so those reads accumulated until their deadline.

**Fix.** Renewals in progress have at most 1/32 of the limit, and further ones are skipped.

**Test.** `TestRenewalsAtASilentReplicaRefuseNoPage`.

**Cost.** While a node is paused, a proxy can also skip the renewals of other collections.
