# BUG-808: a planned restart discarded the leader's only copy of a manifest

**Finder.** An independent tester (a model) of the operator's tools.

**Symptom.** A manifest and its shadow were missing, and the plan of `repair` saved every row. After a restart of the coordinators, `repair --yes` lost 262 of 1,000 rows.

**Cause.** The leader wrote shadows only for collections without damage.

**Fix.** It writes the shadow again whenever it finds a record damaged, if that shadow has been current in its term. A record that it inherited may be outdated, and must not outrank a restored one.

**Test.** `TestLeadersCopyOfALostRecordAndShadowSurvivesItsRestart`. The tester's case keeps all 1,000 rows.

**Limit.** A leader that stops before it has noticed the loss of both objects still discards its copy (`TestKnownBugLeaderStopsBeforeItNoticesALostRecordAndShadow`). An audit before its permit is untried.

**Cost.** One GET per damaged record and audit.
