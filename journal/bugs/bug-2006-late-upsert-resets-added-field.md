# BUG-2006: a slow upsert set an added field to null

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** The upsert had `tier` as a dynamic key. After `tier` had become a field and another client had written it, 41 of 100 rows had null.

**Cause.** The exemption of BUG-2003 logged rows of the earlier schema after the later write.

**Fix.** The late part is built again for the current schema, with the value in the field. See [the design](../log/writes-across-schema-changes.md).

**Test.** `TestRefusedPartIsEncodedFromTheReloadedRows` and `TestDynamicKeyThatBecomesAFieldDuringAWriteIsStoredInThatField`.

**Cost.** One reload and one decoding, for a write that meets the change.
