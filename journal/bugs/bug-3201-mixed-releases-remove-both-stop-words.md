# BUG-3201: a proxy and a query node of different releases missed a text that each release matches

**Finder.** An independent tester (a model) of the fix of BUG-2222. No release has this bug.

**Symptom.** A new english field had the stop word "shoes". Through a proxy of 0.7.0, current query nodes did not match "willing shoes" with itself.

**Cause.** The stored analyzer compares stop words with stems, so it removes "willing" and keeps "shoe". The revised one does the opposite. The query and the row had no common term.
The other pair had the same fault, and in both a delete by `not TEXT_MATCH` selected that row.

**Fix.** A revised analyzer refers to the stored one, which yields the [fragments](../search/revised-analyzers.md) of each token that has a joiner or that the revised one removes.
A mixed pair thus has the matches of the earlier release.

**Tests.** `TestMixedReleasesApplyTheStopWordsOfTheEarlierOne` has both pairs and negations. `TestQueryFindsTheRowsOfTheEarlierOfItsProxyAndItsNode` now draws such words.

**Cost.** A declared stop word that is not its own stem has postings, as in 0.6.0.
