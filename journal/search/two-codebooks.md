# Searches during a reassignment

**Problem.** The first full run of `retrain` failed 308,270 searches. On a 32-core AMD EPYC without AVX-512, the query nodes took 3,084 µs per search during the reassignment, against 1,230 after it.
The host was saturated, so the throttle slowed the reassignment, which then lasted 200 s.

**Wrong guess.** [BUG-320](../bugs/bug-320-overloads.md) assumed that two codebooks must cost twice the lists, and so need spare cores. But the rows are divided between them, and so are the codes.
A profile showed another cause. Each codebook's plan ran the stopping rule on its own 32 best rows. In a plan with 5% of the rows, those are the search's best 640, so that plan
went far beyond its ranked lists: `extendProbes` took 359 µs instead of 61, and the scan 534 instead of 307.

## Options

| Option | Result |
| --- | --- |
| Reassign one shard at a time | Not built. It spares a shared host, but overloads the machines of that shard. |
| Keep the old merged index until the shard is reassigned | Not built. Its rows would have to be matched across lists, and new rows need the second plan anyway. |
| **The plan with the nearest evidence runs the rule. The other covers the same multiple of its calibrated count.** | Chosen. It goes further only if its rows that are as near come from late lists, which is how a drifted codebook shows. |

## Result

`retrain --rows 3000000 --shards 3 --replicas 1 --query-nodes 3 --proxies 1 --search-rate 1000 --write-rate 4000`, one run each with one seed, on a saturated Xeon. Query node CPU µs per search:

| | Baseline | Reassignment | After it | Recall in the reassignment |
| --- | --- | --- | --- | --- |
| Before | 822 | 1,705 | 837 | 0.983 |
| After | 815 | 1,099 | 809 | 0.983 |

About 100 of the remaining 290 µs rank the lists of the old codebook on each of three nodes, because a proxy sends those of the active one only. The rest, which we did not divide, includes the loads, the rebuilt merged indexes and the new classes' first seconds at the default effort.

## Ranking both codebooks in the proxy

At full size a search still cost 2,280 µs in the reassignment, and the worst window was 1,454 ms. In a profile of two shards, the executor took 539 µs per search against 335 afterwards.
Of the difference, 70 µs ranked the old codebook and its levels, 70 were reranks, and 23 the scan.

| Change | Its own gain |
| --- | --- |
| A node reports the fingerprint of an inactive codebook that it has used. For the next second, the proxy sends that codebook's probes too. | One ranking instead of one on each node. |
| The plan with the most rows runs first. The unflushed rows used to, so a plan with few rows reranked a full set of candidates before any threshold existed. | With 5% of the rows reassigned, 1.05 instead of 1.18 times the reranked rows of one codebook. |

The proxy cannot decide from the collection record, in which a snapshot keeps an inactive codebook for good. A proxy that starts during a reassignment does not load the old codebook, and leaves it to the nodes.

Limiting a follower's evidence by the leader's was not built: without a leader that can widen, such a plan would never have enough evidence to stop. The rebuilds of merged indexes took 3.5% of a core per node, so they got no pacing
beyond [the pauses on a saturated host](restart-cost.md).

`retrain --baseline 15s` at full size, one run on a quiet 32-core AMD EPYC, before those pauses existed. No search failed, and the recall was at least 0.968. **The worst window was 36.5 ms**, in a burst of the reassignment, and the scenario's limit is 20.

| CPU µs per search | Baseline | Reassignment | After it |
| --- | --- | --- | --- |
| Query nodes | 806 | 1,212 | 1,029 |
| Proxies | 288 | 399 | 311 |
| All servers | 1,157 | 1,805 | 1,443 |

The run with 1,454 ms was on another day and release, so the whole difference is not that of these changes.
