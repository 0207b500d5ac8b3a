# How many hits a node returns, and who is asked again

**Problem.** [BUG-2606](../bugs/bug-2606-many-shards-repeat-searches.md). A repeat costs more than it seems: its `hash_fraction` is 1, so the node searches for its own 10 best rows, which are as far away as the collection's 300.
In one shard of 30 with 250 million rows, that call takes 289 µs instead of 111. So 8% of repeats were 17% of the executors' time.

## Decision

- **The share.** A node is exhausted if it has its whole share among the first k − 1 results. The share is the lowest count for which that has a probability of at most 0.7% × `hash_fraction` / query vectors.
  Those bounds add up to 0.7% for any number of calls of any sizes, and a node needs no further field. It is never below the former share, for which recall was measured. With 6 calls and a limit of 10, it is 6 as before.
- **Skew.** The statistic is the likelihood ratio of a Pólya urn and the multinomial distribution, whose mean is exactly 1. Markov's inequality then bounds the false alarms by 0.2%, without any approximation. It still finds 10 hits on 2 of 6 nodes, or on 3 of 30.
- **The repeat.** Only the exhausted calls are repeated. The other answers are valid, since each shard answers from a view of its own anyway. The merge is then checked again, because a delete between the two calls can exhaust another node. Skew still repeats all calls.
- **Mixed clusters.** A larger share changes the pruning, and so some hits. All proxies must return the same pages, so each uses the former rule until `Routing.proxy_features` and all replicas have the feature.

| Option | Result |
| --- | --- |
| Keep the shares, and repeat only the exhausted call | Not built. It is 3% cheaper per call, but 8% to 47% of the searches would still wait for a second round trip. |
| Keep the share of a single vector in a batch, and repeat only the short vectors | Not built. Most large batches would have a second round trip, and answers would have to be spliced. The share of 1,000 vectors at 30 shards is 6 instead of 4. |
| A higher limit for the chi-squared statistic | Not built. With a mean below 1 per node, its tail is far from the chi-squared distribution, so the limit would be fitted to one case. |

## Result

30 query nodes with one replica, 2,800 searches for 10 rows per cell, 30% of them filtered. One proxy had each rule.

| Repeated searches | Before, gRPC and REST | After |
| --- | --- | --- |
| 2 shards | 1.9%, 1.9% | 0%, 0% |
| 30 shards in 28 calls | 7.4%, 7.2% | 0.57%, 0.57% |
| 256 shards in 28 calls | 9.6%, 9.9% | 0.71%, 0.71% |

The CPU times of that cluster varied by 15% between periods, and showed no difference. In `BenchmarkFanOut`, a share of 4 instead of 3 took a call from 110.8 to 114.5 µs, and the repeats had added 23.
[The packed probes](packed-probes.md#whole-clusters) have both changes on a quiet machine. 60 and 256 calls were only simulated.
