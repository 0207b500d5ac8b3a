# BUG-781: a blocker reported "0 other serving replicas" beside a serving one

**Finder.** A lead of the previous tests, reproduced in a package test by a developer (a model).

**Symptom.** A drain waited with that blocker, or with "no other serving replica", although another node served the shard.

**Cause.** The count omits a node with a fault, or with unconfirmed connections. The wait was correct.

**Fix.** The blocker names that node and the reason.

**Test.** `TestBlockerNamesAServingReplicaThatIsNotCounted`.

**Cost.** None.
