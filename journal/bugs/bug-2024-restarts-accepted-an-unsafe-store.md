# BUG-2024: restarts accepted an unsafe store

**Finder.** An independent tester (a model) of real stores and services.

**Symptom.** After 4 to 21 refused starts on a MinIO with two pools, each node had passed once, and the cluster acknowledged writes.

**Cause.** One race finds the fault only sometimes, and nothing kept its result.

**Fix.** A start runs five races of creations. A failure that a further test confirms is stored in the bucket, and refuses each start at that endpoint. See [the decision](../log/unsafe-store.md).

**Test.** `TestStoreThatHasFailedATestStaysRefusedUntilTheProofIsDeleted`.

**Cost.** 24 PUTs and one GET per start. An operator must delete the object.
