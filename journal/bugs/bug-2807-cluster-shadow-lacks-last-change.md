# BUG-2807: the cluster record's shadow lacked the last change

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** A rollback of the record soon after an acknowledged change was not noticed.

**Cause.** Only the periodic sweep wrote that shadow.

**Fix.** An operator's change of the gate or the conversion returns after the shadow has it. A node that commits the gate writes the shadow too, but ignores a failure, because other nodes already act on the commit. The loss of a record together with its shadow, or of a log's last chunks together with their copies, stays open.

**Tests.** `TestChangeOfTheClusterRecordReturnsAfterItsShadow`.

**Cost.** One GET and one PUT for each such call.
