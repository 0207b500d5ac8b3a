# BUG-2831: an outdated `access` object restored dropped users

**Finder.** A review (by a model) of the known limits, by reading. An independent tester (a model) of the release 0.6.0 then showed it on a cluster.

**Symptom.** After the object was replaced by its earlier version, a dropped administrator logged in again, and `check` reported nothing.

**Cause.** Proxies compared only the nonce, and the record had no second copy.

**Fix.** The record has a shadow. A proxy uses the latest of the record, the shadow and its own copy, and restores the record. `check` compares the two objects. See [the design](../protocol/access-record-history.md).

**Test.** `TestDamagedRecordIsRestoredFromItsShadow`, `TestProxyRestoresARecordThatWasRolledBackWithItsShadow` and `TestCheckBucketComparesTheUsersWithTheirShadow`.

**Cost.** A second PUT for each change. `seguectl check` of d58eb88 and cb30d00 warns that `shadows/access` is damaged, and exits with 0.
