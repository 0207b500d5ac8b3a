# BUG-2310: added fields with long defaults ended every replica

**Finder.** An independent tester (a model) of the limits.

**Symptom.** With 1.2 million rows in one segment and query nodes of 1 GiB, the fourth field with a default of 256 bytes ended both nodes, and again after a restart.

**Cause.** `NewPadding` repeated the default for each row, on the heap and outside every budget. Unflushed rows and log records were padded in the same way, and each distinct integer default took 8 bytes per row.

**Fix.** A column has a `RepeatCount`: its first stored row stands for that many more. A padding stores one value, and the unflushed rows extend that prefix while they equal it. See [the decision](../search/memory-per-row.md#paddings).

**Tests.** `TestAddedFieldsTakeNoMemoryForEarlierRows` and `TestRepeatedIntegersAreSortedAndScannedLikeStoredOnes`.

**Cost.** A subtraction and a maximum in each access to a value. A `like` filter checks the padded rows one by one.
In three concurrent pairs of `BenchmarkReplica` on a busy host, the ranges overlapped for every case: a search took 2.9 to 3.6 ms before and 2.4 to 4.2 ms after, and 20,000 upserts 63 to 89 ms and 52 to 76 ms.
