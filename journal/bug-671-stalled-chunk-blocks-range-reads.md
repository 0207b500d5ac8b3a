# BUG-671: 16 stalled range reads block a node's other reads of the log from the bucket

**Finder.** An independent tester (a model), by reading the fix of BUG-312.

**Symptom.** While the GETs of one chunk stall for 16 shards, a range read that does not need that chunk waits too. It was reproduced in a package test, and not on a cluster.
Reads that the log's owner answers are not affected, and the S3 client gives up an attempt after 10 s without a response.

**Cause.** A range read holds up to 32 of the 512 request slots until it ends, also when only one of its requests remains.

**State.** Open; no fix was attempted. A slot per request would need a second limit, on the memory of the partly read windows of thousands of shards.

**Test.** `TestKnownBugReadsOfAStalledChunkBlockOtherRangeReads`.
