# One key index per shard

**Problem.** Each write probed a hash table per segment: 3 to 7 µs with 40 segments, and 15 to 17 µs with 120. Old views must still find
their own segments' rows, so the index cannot simply be updated in place.

| Option | Assessment |
| --- | --- |
| A new table for each manifest | Not built. It costs about 20 ns per row of the shard at every flush. |
| A Bloom filter per segment | Not built. A key still costs a cache miss per segment. |
| An append-only table with a segment number in each entry | Not built. An entry takes 8 bytes. |
| An append-only table of row numbers, consecutive over all segments | Chosen. An entry stays at 4 bytes, and a view ignores the numbers of segments that it lacks. |

The table is rebuilt after a quarter more rows, so it takes 6.7 bytes per row instead of 5.3. A record's keys are probed in batches
of 32, with the slots and then the keys and delete bits prefetched; the two changes were not timed apart.

A delete went from 3.1-6.8 to 0.4-0.9 µs, and a get of 200 keys from 490-660 to 190-280 µs ([all runs](node-index.md#gains)). A conversion
costs 0.2 to 0.3 s more per million rows, because it fills the table four times.
