# BUG-3023: a record that is repaired from an outdated copy reuses the IDs of fields and partitions

**Finder.** An independent tester (a model) of the fixes. 0.6.0 has the bug too, and reports no damage there.

**Symptom.** A collection record returned to an earlier version with its shadow, and `repair --yes` accepted that copy. A new field then returned a lost field's values. Dropping a new, empty partition deleted 20 of 30 acknowledged rows.
Strong counts timed out until such a change. If the record is missing and only its shadow is outdated, `repair` even says that it saves every row.

**Cause.** By reading, the repaired record lacks the later IDs and schema epoch, which the rows still have. `checkMinRevision` compares only a record that exists with etcd's revision.

**State.** Open; there was no time for an attempt. The finder proposes to compare the copy too, and to skip the lost IDs and epochs in the repair.

**Test.** `repaired_record_reuses_field_and_partition_ids.py`, an expected failure.
