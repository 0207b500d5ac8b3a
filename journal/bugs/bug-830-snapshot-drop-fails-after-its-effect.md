# BUG-830: `snapshot drop` failed after it had dropped the snapshot

**Finder.** A developer (a model) confirmed it in a package test.

**Symptom.** During a conversion, with an unwritable cluster record, the call timed out, and the snapshot was gone.

**Cause.** The call changed the directory first. It then wrote the cluster record, to fence a pending swap that ends the conversion.

**Fix.** The fence comes first, and no such swap starts until the call has ended.

**Test.** `TestSnapshotDropHasNoEffectIfTheClusterRecordIsUnwritable`.

**Cost.** During a conversion, no snapshot is dropped while the cluster record is unwritable, and a refused drop also writes that record. Each drop waits for one step of the maintenance loop.
