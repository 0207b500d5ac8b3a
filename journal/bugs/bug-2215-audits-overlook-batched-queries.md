# BUG-2215: audits overlooked batched queries

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** Five sixths of a class's query vectors came in batches of 100, and were harder than the single ones. Audits lowered the effort until the mean recall was 0.87 to 0.92, while `status` showed 0.996.

**Cause.** Audits sampled requests. A batch earned the credit, and the next request was audited.

**Fix.** [Each window of vectors has one audit at a random index](../search/audit-sampling.md), so a batch can have several. That also ends two instances that were found by reading: a fixed period locked onto a client that alternates
two kinds of query, and the first search of a hybrid search got the audits of its class.

**Tests.** `TestEachQueryVectorIsAuditedWithTheSameProbability`, `TestMeterWeightsTheAuditsOfBusyAndOtherPeriodsSeparately`. No test covers the random order of a hybrid search's searches.

**Cost.** The budgets are unchanged.
