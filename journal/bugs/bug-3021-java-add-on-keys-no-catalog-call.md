# BUG-3021: with the Java add-on, a resent `dropPartition` removed a refilled partition

**Finder.** An independent tester (a model) of resends.

**Symptom.** Behind nginx, a drop lost its response, and another client created and filled the partition. The resend removed those rows, and succeeded.

**Cause.** The add-on gave a key only to `insert`, `upsert` and `delete`. So did Go's, but the Go SDK marks its own resends. Those of Python and Node had a key in every call.

**Fix.** Java's add-on replaces the SDK's retry loop, which every call passes, and Go's has an interceptor. See [the design](../protocol/idempotency-add-ons.md).
A Java catalog call whose attempts all fail now throws too. Applications must copy the files again.

**Test.** `test_resent_catalog_call_has_its_key_and_keeps_a_refilled_partition`, in four languages.

**Cost.** The leader remembers a keyed catalog call for 10 minutes, as it does for the other two add-ons.
