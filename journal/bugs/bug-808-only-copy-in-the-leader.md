# BUG-808: a planned restart discarded the leader's only copy of a manifest

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** A manifest and its shadow were missing, and the plan of `repair` saved every row. After a restart of the coordinators, `repair --yes` lost 262 of 1,000 rows.

**Cause.** The leader wrote shadows only for collections without damage.

**Fix.** It writes the shadow again whenever it finds a record damaged, if that shadow has been current in its term. A record that it inherited may be outdated, and must not outrank a restored one.

**Test.** `TestLeadersCopyOfALostRecordAndShadowSurvivesItsRestart`. The tester's case keeps all 1,000 rows.

**Second fix.** A leader that stopped before it had noticed the loss still discarded its copy. It now reads each shadow of its term and replaces the lost ones: before a handover until that succeeds,
and for up to 5 s at any other end of its term. It omits diverged records and those that it is deleting, and writes nothing once it sees a later epoch.

**Tests.** `TestLeaderRestoresLostShadowsBeforeItsHandover` and `TestStoppingLeaderStoresTheShadowOfARecordWhoseLossItHasNotNoticed` fail without it. `TestDeposedLeaderRestoresNoShadow` covers the epoch.

**Limit.** If both objects are lost and the leader crashes or is deposed before its audit, no copy exists. A pause of 12 s caused that in 2 of 2 runs.

**Cost.** One GET per damaged record and audit. One GET per record at a stop, and up to two at a handover, 64 at a time. A stop during an outage of the bucket takes up to 5 s longer.
