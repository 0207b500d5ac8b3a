# BUG-2606: with many shards, 8% to 47% of the searches ran twice

**Finder.** An independent tester (a model) of 0.6.0, from the reads per search of the run with 250 million rows.

**Symptom.** 20 shards on 20 nodes executed 1.157 reads per search each. A batch was repeated whole if one of its vectors needed it. The results were right.

**Cause.** A node's share of the hits was the mean plus 2.5 standard deviations. That approximates one node, and badly for a mean below 1, but any of the nodes caused the repeat. The chi-squared test for skew added 1% to 2% per vector.

**Fix.** [The share follows from the binomial tail of the whole request](../search/share-counts.md), the test for skew has a proved rate of false alarms, and only an exhausted node is asked again. The tester's cluster now has 1.000 reads per shard and search.

**Tests.** `TestUnderOnePercentOfTheSearchesAreRepeatedByChance`, `TestOnlyTheExhaustedNodeIsAskedAgainOnceAllProxiesHaveBinomialShares`, `TestShareCountIsTheLowestThatMeetsTheExhaustionProbability`, `TestNodeReturnsTheShareThatTheProxyExpects`.

**Cost.** One more hit per node at 30 shards, which is 3% of a call. The former rule applies until every proxy and replica has the feature `binomial_shares`, and a few pages can change at that moment.
