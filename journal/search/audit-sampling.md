# Sampling query vectors for audits

**Problem.** The proofs of [audits](recall-audits.md) assume a uniform sample of a class's query vectors. An audit started whenever the class had credit, so its query was the successor of whatever had earned that
([BUG-2215](../bugs/bug-2215-audits-overlook-batched-queries.md)).

| Option | Result |
| --- | --- |
| Skip a random number of vectors once there is credit | Not built. Credit still appears right after a batch, and a batch that is longer than the skip gets one audit. |
| A reservoir of one vector since the last audit | Not built. A period with one batch and a period with a few single searches then have equal weight. |
| An interval of at least the largest batch | Not built for busy classes: one batch of 10,000 would slow a first proof, which audits one vector in about 16, 600 times. |
| **Windows of vectors, with one audit at a random index of each** | Chosen. A request has as many audits as it contains such indexes, and runs them in sequence. |

**The length of a window** is the budget's divisor times the ratio of an audit's time to a vector's, so the sample pays for itself and a class needs no credit. The ratio averages about 32 audits. With the previous audit's
time alone, a cheap query would shorten the next window, and its successors would be overrepresented. The position advances by fractions of a window, so the urgent rate after a high loss applies at once.
A random index per window, unlike a random gap, keeps the number of audits exact. The search path has no lock.

A busy class may now use all 16 concurrent grants, also when it is settled. A sample that finds none is dropped, because postponing it would select a successor again.

**A class that is not busy** is limited by time, and audits a request in proportion to its share of the class's largest one. Its rate differs from the busy one, so the measured recall weights the two kinds of audit separately.

**Remaining bias.** For such a class, the first request after a pause is the likeliest to find shared credit. Its audits prove no effort below the default, but they count in a refutation.
A new account has at most about one audit per request until it has measured one.

## Measurements

In the seeded test, batches with 83% of the vectors had one audit in 4,000 before, and are now within 3 points of their share. The tester's case, with a delete in each cycle so that the effort could fall,
stays at effort 8 with a recall of 0.970, and `status` shows 0.971.

`headline` with 600,000 rows, 400 searches/s and 1,100 written rows/s, before and after this change and those for [groups](grouped-and-hybrid-search.md#the-quota-is-deleted) and [pages](offset-pages.md#the-effort).
The two builds ran at the same time on a shared 32-core host, at a load average of about 100. No search failed. The cells are CPU µs per search of the query nodes and the proxies.

| Seed | Baseline | Restart | Conversion |
| --- | --- | --- | --- |
| 771300, before | 3,359 | 3,723 | 3,289 |
| 771300, after | 3,234 | 3,641 | 3,326 |
| 771301, before | 3,196 | 3,884 | 3,183 |
| 771301, after | 3,215 | 3,812 | 3,187 |

The mean effort fell at most about 2 s later than before. The full size was not run.

## The lower recall of 0.7.0

`headline`'s recall was [0.002 to 0.010 below that of 0.6.0](../measurements/cost-of-fixes-in-0.7.0.md) in six pairs of runs. We suspected this sampling, or the delayed fall of the effort. **Neither is the cause, and the difference did not recur.**

The three pairs with 0.004 to 0.010 ran 34ec7682, which has neither change. Its `search/ivf`, `search/recall`, audits and `bench` are identical to those of 0.6.0.
We then repeated the comparison of the two releases with more samples than the usual 500. The cells have 0.6.0 first.

| Rows, seed | Samples per stage | Baseline | Restart | After it |
| --- | --- | --- | --- | --- |
| 10 million, 731801, on a separate 32-core machine | Up to 1,000 | 0.9731, 0.9731 | 0.9751, 0.9726 | 0.9740, 0.9790 |
| 1.2 million, 810101; the mean of three pairs | 3,900, 1,250, 380 | 0.9874, 0.9881 | 0.9880, 0.9868 | 0.9901, 0.9891 |
| 1 million, 810101, through the finalization | 2,000, 1,100, 8,000 | 0.9893, 0.9896 | 0.9899, 0.9906 | 0.9888, 0.9895 |
| 2 million, 9103, on generation 2 | 2,000 | 0.9870, 0.9867 | | |

In the first row, a trace of each audit shows both releases at effort 5 within a second, and until the end. Their audits had losses of about 0.02 alike.

**What can explain it.** The reported figure is the lowest of three stages, each with a standard error of about 0.003 at 500 samples (estimated). That covers one pair, but hardly a mean of 0.007 over three.
The two groups of values, 0.975 to 0.978 and 0.967 to 0.971, are also about as far apart as efforts 6 and 5. If effort 5 is near the permitted loss for that seed, chance decides whether a run proves it, and 0.6.0's higher CPU time in two of those pairs would fit.
That is a guess: those runs kept no efforts, and the seed was not repeated with 10 million rows. A comparison of recalls needs `--recall-samples 2000`, several seeds, and the `mean_effort` of the timeline.
