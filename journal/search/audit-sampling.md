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
