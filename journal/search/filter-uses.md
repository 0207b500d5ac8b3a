# How a restarted replica learns which filters to index

**Problem.** Indexes were built after the first read that needed them, and a restarted node had had no read. With a JSON path or a string of
the Java SDK's default length, p99 went from 5 ms to between 1 and 7 s during a rolling restart.

| Option | Assessment |
| --- | --- |
| Only the declared indexes | Misses each filter without `create_index`. Kept as a part, since a first-release peer reports nothing. |
| A file in the cache directory | Lost with the disk, and absent on a node that gets a replica. |
| A record in the bucket | A new stored format, and writes for something that is only a hint. |
| Ask a peer | Query nodes do not know each other, and the peer may be the node that has failed. |
| Through the coordinator | Chosen. |

A node reports only the uses that its directive lacks, so the steady state sends nothing. Each use carries its expiry. Without that, nodes would
either keep each other's inherited uses forever, or lose a rare filter in one rolling restart. The expiry is a wall-clock time, which affects only speed.

With 1.5 million rows, p99 before and during the restart was 10 and 16 ms for the partition key, and 47 and 25 ms for the JSON path, on a
busy host.

## A new filter under load

`shop` filters on its fifth field from the first second. Its scans kept the node busy, background work yields on a busy node, and so the build
that would end the scans took about 8 s; 246 searches failed. Such a build no longer yields, and adds only the new column to the merged index.
The one run of that change was on a starved host (an echo's p99 was 900 ms), so its gain is not shown.

The guess before any filter is known also grew from four fields to six, the number that one conjunction can cover. It now ends with the first
reported filter instead of after 30 minutes, so it costs less than it did. Six includes all five fields of `shop`, which therefore no longer
tests a new filter under load. With that, it answered the offered rate from its third second, and no search failed.
