# BUG-3004: Java's `loadPartitions` always failed

**Finder.** An independent tester (a model) of the clients.

**Symptom.** `MilvusServiceClient.loadPartitions` failed while it waited for the load.

**Cause.** `ShowPartitions` returned no load percentages.

**Fix.** It returns one for each partition, and 0 for a released one.

**Tests.** `TestShowPartitionsHasTheLoadProgressOfEachPartition`.
