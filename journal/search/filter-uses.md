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

## The resulting rules

Query nodes create scalar indexes by themselves, and the set of matching rows never depends on them.

| Condition | Index |
| --- | --- |
| `id == x` or `id in [...]` on the primary key, alone or joined by `and` | The key index, which always exists |
| A field or path compared with a constant, `in`, `not in`, `is null`, `exists`, `like "prefix%"` | The rows sorted by value, and one byte for each row's value or quantile: 5 to 7.3 bytes per row |
| `array_contains`, `json_contains` and their `_any` and `_all` forms | The rows of each element: 4 bytes per element and 36 per distinct value |
| `and` | The rows of the most selective indexed operand, tested against the bytes of the others |
| `or` | Those of its operands, if each has one |
| Arithmetic, two fields, `like "%text"`, `not like`, a negated array function | None |

The partition key and the fields and paths of `create_index` are always indexed. Any other is indexed after the first read that
could use it, on every replica; until then, reads evaluate the filter row by row. So declare the indexes before heavy traffic begins. A
collection keeps at most 16 undeclared indexes beside that of the primary key, and drops one after 30 to 40 minutes without use. Until its first filter, and for at most
30 minutes after a node's start, the first six boolean, number and string fields (with a `max_length` of at most 1,024) are indexed too. New segments and
restarted replicas have their indexes before they serve.

The merged index of a vector field also keeps a byte per row for each ordered pair of up to six filtered fields and paths: 12 bytes
for four, and at most 30. It omits a field whose values average over 32 bytes, as JSON often does. A search with a filter on such a field reads
each segment's index, and costs more. index.md describes how a search uses the indexes.
