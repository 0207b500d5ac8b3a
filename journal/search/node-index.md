# Keeping the merged index through flushes and conversions

**Problem.** The merged index was one copy of a shard's codes. Two segments outside it caused a new copy, with its filtered columns and
their sorts, however few rows they had. A compaction left its outputs outside the copy and its inputs' rows dead in it, until the next
merge, so searches were slowest during a conversion. In a profile of one sixth of `shop`, merges took 8.8 of a node's 60 seconds.

## Options

| Option | Assessment |
| --- | --- |
| Slack in each list, with rows appended in place | Not built. The scalar indexes are sorted permutations of the merged order, and a list's positions must be contiguous. |
| One large index and one delta | Not built. The delta grows to a tenth of a group of 64 million rows, and each flush would copy it. |
| Tiers, each at most a tenth of the previous | Chosen. `headline` alternates between one and two tiers. |
| Rebuild before the swap of each compaction | Not built. Searches are never degraded, but each commit costs a whole rebuild and delays flushes. |
| Point the rows to the new segments | Chosen. A rewritten row has the same key, position, list and code, so only 4 bytes per row change. |

A compaction mixes rows of several tiers in one output, so a segment can be a member of several indexes, with a bitmap for each.
Matching by key alone is wrong: when the manifest is ahead of the log, the output can hold a newer row of that key, with the same
vector and other fields.

The list of indexes is attached to each view. The first plan was an index that a search acquires before its views. That leaves a gap
between a swap and the new index, and an ordering rule to keep.

## Gains

`BenchmarkChanges`, CPU time, three runs in which the four commits ran side by side at a load average above 100.

| Commit | Delete, µs | Flush, ms | Conversion, s | Get of 200 keys, µs |
| --- | --- | --- | --- | --- |
| f518cbe, before | 6.3, 5.7, 6.5 | 699, 495, 627 | 11.4, 9.3, 10.6 | 459, 397, 636 |
| 70c8db8, tiers and relocation | 6.5, 3.1, 6.8 | 27, 15, 22 | 1.9, 1.1, 1.4 | 657, 530, 490 |
| 916ddd8, [one key index](key-index.md) | 0.59, 0.85, 0.40 | 31, 20, 25 | 2.2, 1.3, 1.5 | 279, 190, 241 |
| 5f8a8ea, batched output, and others' faster scalar indexes | 0.68, 0.72, 0.41 | 19, 11, 16 | 1.7, 1.1, 1.4 | 224, 226, 183 |

Flushes show the tiers and conversions the relocation. The benchmark updates the index after every load, whereas the earlier code paused
80 ns per byte between merges, and let searches read the segments meanwhile. The batched output's gain is within this noise. In live
profiles of `shop` it went from 3.9 to 2.7 s per minute, but nodes also returned fewer hits by then.

Steady writes gain nothing in `headline`: 7% of a shard changes between two flushes, so the large tier is still rebuilt at every second
one (0.55 s per minute before, 0.57 after).

With 800,000 rows in 4 shards on each of two nodes, one index for the group took 485, 501 and 443 CPU µs per search on the query nodes. One
per shard took 574, 605 and 531 in runs at the same times.

## What remains

Per written row and replica in one sixth of `headline`, at a load average of 120: 2.8 µs to assign it, 1.8 to encode it, 1.4 for
keys and the unflushed rows, 2.3 for merges and 0.8 for the scalar indexes of the unflushed rows. Assignment falls only if the log carries the list,
which is a new record format. In `shop`, sorting the unflushed rows again after each sixteenth costs 9 µs per written row; a longer interval would
cost the searches about as much as it saves.

During a conversion a node spent, in 40 s, 1.6 s on downloads, 1.0 on verification, 1.1 on `MADV_COLLAPSE`, 0.5 on keys and 0.4 on relocation.
Verification and collapsing did not yield, and each prefetched file was verified twice. 5f8a8ea changes both. The host was too busy to show
an effect on p99.
