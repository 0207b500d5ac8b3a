# What a restart and a conversion add to a search

## Problem

`headline` cost about 1,300 CPU µs per search in its baseline and 1,700 in its restart. Its worst window was the burst second that fell into the restart: 25 and 42 ms, against 11 to 14 ms in the other seconds.

## The profile

`perf record -g` of a third of `headline` (3.3 million rows, 2 shards, 4 query nodes, 6,000 searches/s) through a whole upgrade, on a saturated host. CPU seconds of one query node:

| Work | In its restart | In the conversion of 112 s |
| --- | --- | --- |
| Resident copies | 1.5 | 3.4 |
| Merged indexes, with their columns and ordered codes | 1.8 | 3.4, about as under the writes alone |
| Searches that verify their reads, until the copies exist | 1.8 | 0 |
| Segments: scalar indexes, tombstones, huge pages | 0.7 | 0.5 |
| Downloads | | 1.9 |
| The periodic `MADV_COLLAPSE` of the heap | 0.5 | 1.0 |

- A third of the restart's work is `clear_page_erms`, at under 1 GB/s. This virtual machine returns free pages to its host, so each new page is probably a fault there too.
- For 10 to 20 s after its restart, a node's searches cost about 40% more, because nothing was resident. The other replica restarts in just those seconds.
- **Wrong guesses:** more runs per search in the conversion, and garbage collection. Its searches cost 6% more than the baseline's, and collections 0.2% of a core.

## Changes

| Change | Why |
| --- | --- |
| Nodes share which columns searches use, as they share filter uses. A first load copies those before it serves. | No search pays for the verification. Copying every column instead would delay the restart of idle collections. |
| Background work pauses while over three quarters of the host's processors have a runnable thread, by `/proc/loadavg` in each millisecond. | A loading node answers no reads, so [the peak rule](peak-load.md) could not stop it. `nice` does not order the processes of different sessions. |
| The pauses last at most as long as the work before them, and 2 s at a time. | That answers the objection to watching the host: one that is always busy halves the speed, and a burst still gets a full pause. |
| Neither applies to a shard that no replica serves. | They would only lengthen its outage. |
| One `MADV_COLLAPSE` covers 16 huge pages. | Each call interrupts the other processors, also if it moves nothing. `BenchmarkCollapseHeap` took 8.9, 7.9 and 14.3 ms instead of 33, 96 and 12.8, on a busy host. |

## Result

`headline --warmup 5s --baseline 20s --until finalized` on a quiet 32-core AMD EPYC, alternated, with two seeds. No run had a failed search or a violation.

| | Before | With the early copies | And with the pauses |
| --- | --- | --- | --- |
| Worst window, ms | 19.6, 25.8 | 19.5, 23.6 | 13.4, 13.9 |
| Baseline p99, ms | 11.6, 19.1 | 11.5, 16.0 | 12.8, 13.1 |
| p99 of the restart's burst second, ms | 25, 42 | 26, 24 | 17, 17 |
| Query nodes in that second, cores | 14.7, 15.6 | 15.1, 14.9 | 13.2, 11.8 |
| Restart, s | 9.5, 8.6 | 9.3, 10.0 | 11.1, 11.3 |
| Query nodes in the baseline, µs per search | 893, 896 | 856, 934 | 901, 963 |
| In the restart | 1,210, 1,231 | 1,261, 1,166 | 1,108, 1,094 |
| In the conversion | 937, 1,000 | 1,021, 988 | 961, 992 |

**The early copies alone show no gain here.** They move the copying into the restart stage, and the verification out of it. They were not measured apart once the pauses existed, which delay a load's copies but could not delay a search's checksums.
The pauses remove no work: the restart's cost per search falls mostly because the stage is longer.

## A regression

The early copies first made a restarted node with 56 small shards take over a minute to serve. A node copies one extent at a time, and a replica that was out of its turn slept for up to 100 ms while it held that slot.
First loads queued behind such pauses for each of their ranges. A copy now yields before it takes the slot, and within it only between the chunks of a large extent. With that and the rule for unserved shards, the same restart takes 6 s.

## Left out

- Reusing the pages of retired copies for new ones would save up to 2.5 s per node in a conversion. The pool would hold memory that no limit counts.
- A rebuild of the merged index spends 45% in getting pages, and 10% in sorting each list by key hash. A distribution sort was not built.
- Workers do not pause. They had about a core in the conversion, in the profile's proportions.
- In one run of `pangolin`, the query nodes took 1,670 µs per search before the restart, 2,190 in it, and 2,040 after the upgrade. The rise precedes the first file of generation 2, and its cause is unknown: the host of our profile was too overloaded.
