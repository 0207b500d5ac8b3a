# BUG-205: `snapshot create` reported an incomplete snapshot as existing

**Finder.** Independent testers (models) of the operator's tools and of histories.

**Symptom.** A repeated `create` got `ALREADY_EXISTS`, which the manual defines as success. The first call was then cancelled, and no snapshot existed.

**Cause.** A running creation counted as an existing snapshot.

**Fix.** It gives `UNAVAILABLE`, which `seguectl` retries. A restore that answers `ALREADY_EXISTS` first waits until the collection is served and known to every log.

**Test.** `TestIncompleteSnapshotIsNotReportedAsExisting`, which fails without the fix. The case and its control pass.

No attempt failed, the fix has no cost, and nothing remains.
