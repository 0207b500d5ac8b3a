# BUG-3123: an applied catalog call was reported as refused after its name was gone

**Finder.** An independent tester (a model) of this release's fixes.

**Symptom.** An applied `drop_partition` got status 100 if a rename, a drop or the drop of an alias preceded the SDK's resend.

**Cause.** The proxy failed when it resolved the name, and never asked the leader's history.

**Fix.** Before a change reports an absent collection, alias or partition, the proxy asks the leader whether it has a call that this one may repeat. If so, the outcome is unknown.
Loads are exempt, so that they need no leader. Under a leader of 0.6.0 the status stays.

**Tests.** `TestAppliedCatalogCallIsNotReportedAsRefusedAfterItsNameIsGone`.

**Cost.** Those refusals take two calls to the leader, and are `UNAVAILABLE` without one.
