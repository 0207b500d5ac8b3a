# BUG-3023: a record that was repaired from an outdated copy reused the IDs of fields and partitions

**Finder.** An independent tester (a model) of the fixes. 0.6.0 has the bug too, and reports no damage there.

**Symptom.** A collection record returned to an earlier version with its shadow, and `repair --yes` accepted that copy. A new field then returned a lost field's values. Dropping a new, empty partition deleted 20 of 30 acknowledged rows.
Strong counts timed out until such a change. If the record was missing and only its shadow outdated, `repair` even said that it saved every row.

**Cause.** The repaired record lacked the later IDs and schema epoch, which the rows still had. `checkMinRevision` compared only a record that existed with etcd's revision.

**Fix.** The leader keeps each record in etcd as of its last schema change, and a repair continues from that copy. If every copy may lack a schema change, there is no remedy. The copy of a missing or corrupt record is checked too, and
the directory's schema epoch reveals an outdated record without etcd. [The decision](../control/outdated-record-ids.md) has the other IDs and counters.

**Tests.** `TestOutdatedRecordIsRestoredWithItsLastSchema`, `TestOutdatedRecordWithoutItsLastSchemaIsNotRestorable`, `TestCopyThatLacksSchemaChangesHasNoRemedy`, `TestRestoredRecordRepeatsNoRemovalRevision`,
`TestRolledBackRecordRepeatsNoProposalNumber`, and the finder's `repaired_record_reuses_field_and_partition_ids.py`, which keeps all 30 rows and the lost field.

**Cost.** Two etcd writes per schema change, or a delay of 0.5 s while etcd is down. One etcd value per collection whose schema has changed, which each new leader writes again.
