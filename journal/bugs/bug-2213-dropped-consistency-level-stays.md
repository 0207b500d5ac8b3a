# BUG-2213: a consistency level stayed after its drop had succeeded

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** After a timed-out change to Eventually, the drop of the property left a Strong collection at Eventually.

**Cause.** The proxy took the original level from its outdated record, and the leader found nothing to change.

**Fix.** A change of the level or the description holds only for the revision that it was planned on. Its drop always removes the stored original, so a leader that has one finds a change, checks the revision, and makes the proxy plan again. That also works under a leader of 0.6.0, which ignores the revision of a request that changes nothing.

**Tests.** `TestDropOfAnOverridingPropertyConflictsWithARecordThatHasIt`.
