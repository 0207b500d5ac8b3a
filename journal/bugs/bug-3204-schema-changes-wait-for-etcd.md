# BUG-3204: without etcd, the catalog made two changes a second

**Finder.** An independent tester (a model) of the fix of BUG-3023. No release has this bug.

**Symptom.** While etcd was down, 22 of 40 concurrent `create_partition` calls timed out after 10 s, and so did an unrelated `create_collection`.

**Cause.** Each schema change waited 500 ms to store its copy in etcd, and held the catalog's only slot meanwhile.

**Fix.** The call stores the copy after it has released the slot, and before its response. Concurrent calls thus wait at the same time.

**Test.** `TestSchemaChangesDoNotWaitForEtcdInTurn`.

**Cost.** Without etcd, a schema change still takes 500 ms longer than in 0.7.0.
