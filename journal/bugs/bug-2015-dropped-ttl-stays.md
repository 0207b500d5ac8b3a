# BUG-2015: a TTL stayed in force after its drop had succeeded

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** After a call that set the first TTL had timed out, the drop of the property succeeded, and later rows expired.

**Cause.** The proxy omitted the schema change if its record had the epoch 0, and that record lacked the unconfirmed change.

**Fix.** [The leader records calls that change nothing](../control/unchanged-calls.md), and the proxy no longer decides that from its own record. It omits the change only below generation 3, because sending one would commit an armed gate.

**Tests.** `TestLeaderDecidesWhetherACollectionHasAPartitionOrATTL`.
