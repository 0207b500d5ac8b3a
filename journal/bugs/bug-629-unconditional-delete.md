# BUG-629: a delete by filter lost its condition when a data node changed its role

**Finder.** An independent tester (a model) of client histories.

**Symptom.** A log owner crashed, and restarted at its address without the Log service. A delete by filter then removed 200 of 200 rows that an upsert had replaced.

**Cause.** The proxy took `UNIMPLEMENTED` for an owner of the first release, and sent a plain append to the log's next owner.

**Fix.** Only a status without a token proves such an owner. A request without a token conflicts once its log's owner states one. Since [BUG-123](bug-123-unconditional-delete.md), a
delete by filter is never sent without its condition anyway.

**Tests.** `TestNodeWithoutTheLogServiceIsNotTakenForAReleasedOwner` and `TestWriteWithoutATokenConflictsOnceItsLogHasACurrentOwner` fail without the fix.

**Cost.** One more call for each dependent write to an owner of the first release.
