# Retained views belong to the node

## Problems

| Bug | What a tester saw |
| --- | --- |
| [BUG-2308](../bugs/bug-2308-iterator-views-exhaust-memory.md) | Each replica could retain its own size plus 256 MiB. Eight shards of a 60 MB collection filled nodes of 1 GiB, and it served nothing for 541 s. |
| [BUG-2309](../bugs/bug-2309-split-expires-iterator.md) | The views ended with the parent's replicas. |
| [BUG-404](../bugs/bug-404-search-iterator-expires.md) | A rolling restart removed both copies. Node returned 40 of 2,000 rows without an error. |
| [BUG-2814](../bugs/bug-2814-reads-of-one-call-mix-moments.md) | The reads of one call used different views. |

## One cache per node

`shard.ViewCache` finds a view by collection, iterator and hash range. A child of a split masks the other half of its parent's view, so the sum of the fingerprints stays equal.
The cache counts each array once by its address, beside the current views, and includes key, scalar and term indexes.

- Eviction skips a view that does not fit, and continues with older ones. Stopping at the first would let one collection's writes evict cheap views of another.
- The last used iterator may exceed the limit. Unflushed rows may take a quarter of the memory, so an eighth would expire a single iterator during a bulk write.
- A shortage halves the heap once per second. Evicting at each refusal would drop every view before the next garbage collection had shown the effect.

## Planned operations wait for the last copy

| Option | Result |
| --- | --- |
| Pin the manifest, and rebuild from retired files | Not built: earlier manifests are not stored, and a rebuild is a second load. |
| Wait while a view is older than every other replica | With three replicas, an older peer need not have the copy. It also waits although a restarted peer has rebuilt the view. |
| Report a hash of each view's key and fingerprints, and wait until a peer reports the same | Chosen |

Only views that began before the wait count, or a steady stream of iterators would always have one whose copy is not reported yet. A replica lists at most 64; with more, it waits until the oldest 64 are newer than the wait.

The first version reported every recently used view. By the rules, each wave would then wait a minute after any iterator, also a finished one, and `test_upgrade.py` keeps one open through three rolling restarts.
So the proxy now tells both replicas of an empty page.

**Wrong guess.** We also omitted a view while its shard was unchanged, since any replica can build it again. An independent tester (a model) wrote a row after the restarts and before the next page, and Node returned 40 of 2,000 rows.
Every view of a running iterator is reported now. For an unchanged shard the wait ends at the next page, when the peer has rebuilt the view.

## Pins

A call with several reads gives them one `ViewPin`. The node retains the first read's view, the proxy returns to that node, and it compares the log position and the removal revision of each answer.
After a difference it repeats the call, up to three times. The pin also fixes the expiry bound and the BM25 statistics.

| Rejected | Why |
| --- | --- |
| Use an iteration | Its fingerprint is a scan of the matching rows, which costs far more than an approximate search. |
| Only compare the positions | Under steady writes they always differ. |
| Repeat only the query vectors that lost a group | The vectors of one batch would see different moments. |

## Cost

- A restart or a move can wait up to 10 minutes per wave, and a minute after an iterator that its client has closed early.
- The last page of an iterator sends two more reads, without a scan.
- A later read of a pin is hedged only after 1 s of silence, instead of 15 ms.
- A batch of 1,000 grouped searches with a `group_size` of 2 took 3.5 s without deletes and 3.9 s with them, in one run on a busy host. Before, it never finished under deletes.

With the default of a minute, `test_upgrade.py` waited that long for each query node, because its Node program closes iterators at their `limit`. That is also the cost for such an application.
The time therefore became the flag `--iterator-pause`, which that test and `verify` lower.
