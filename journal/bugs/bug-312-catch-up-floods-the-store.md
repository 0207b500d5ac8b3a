# BUG-312: a restarted query node with thousands of shards flooded the store

**Finder.** An independent tester (a model) of stress.

**Symptom.** A node with 3,076 shards that restarted under small inserts opened up to 20,000 connections, grew to gigabytes, and did not
become ready.

**Cause.** Each shard reads its own gap of the log, and after 250 ms without the owner's answer also reads the bucket, with up to 32
requests. Nothing bounded their sum, and their cost delayed the owner's answers further.

**Fix.** All range reads of a process share 512 bucket requests. A read counts as many as it has chunks, up to 32, so short gaps stay
parallel. It keeps waiting for the owner while it queues. Probes for leases and read indexes are outside the limit.

**Test.** `TestRangeReadsOfManyShardsShareALimitOfBucketRequests`: 512 concurrent requests, and 4,000 without the fix.

**Cost.** Without an owner, many shards catch up one group after another (not measured). Shards still do not share a downloaded chunk.
