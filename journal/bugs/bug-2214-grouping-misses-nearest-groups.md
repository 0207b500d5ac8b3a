# BUG-2214: a search that was grouped by category missed a sixth of the nearest groups

**Finder.** An independent tester (a model) of 0.6.0.

**Symptom.** With 200,000 rows in 200 categories, a grouped search returned 0.81 to 0.85 of the 10 nearest groups, while `status` showed 0.99 and audits lowered the effort.

**Cause.** The [round with a quota](../search/grouped-and-hybrid-search.md#quotas) ended once further lists had not improved its hits. The lists of a category are consecutive in the ranking, so that happened by chance.
Audits dropped the grouping, and so measured another search.

**Fix.** The quota is [deleted](../search/grouped-and-hybrid-search.md#the-quota-is-deleted), and every round ends by the stopping rule. The read that selects the groups and the one that fills them each have a class,
and are audited with their groups. In an audit, the second row of a group does not replace its first.

**Tests.** `TestCategoriesThatSpanManyListsKeepTheirRecall` (0.902 with the quota), `TestBothReadsOfAGroupedSearchAreAuditedWithTheirGroups`, `TestSecondRowOfAGroupDoesNotReplaceItsNearestRow`.

**Cost.** Groups that are regions of the space cost more again. Two tests bounded the bytes of a search with the quota, and now have the bounds of plain rounds: 2.6 MB instead of 1.7, and 1.15 MB instead of 1.
