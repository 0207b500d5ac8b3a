# BUG-602: shards are read together although no node serves both

**Finder:** the developers' own fault run.

**Symptom.** Searches stalled for 6 to 10 s after the loss of a query node.

**Cause.** A proxy reads the shards that have the same nodes in one call. Two survivors each served one such shard and loaded the other, so both refused the call.

**Fix.** A read that finds no node for a group continues shard by shard.

**Test:** `TestShardsOfTheSameNodesAreReadApartIfNoNodeServesBoth`. The fault run was not repeated.

**Cost.** Until the loads end, each read is first refused by both nodes, and waits 1 ms. No attempt failed.
