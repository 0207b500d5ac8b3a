# BUG-220: silent damage of the cache disk reaches answers

**Finder:** an independent tester (a model) of the documented limits.

**Symptom.** After bits flipped under a cache file and its pages were evicted, Strong reads returned wrong vectors for up to 7.7 s.

**Cause.** Reads used the mapping unchecked until the next periodic verification of the whole file.

**Fix.** Opening a file keeps a CRC-32C for each 4 KiB. After a read has copied its rows, it checks the blocks of their returned values, offsets and null flags, of the searched vector, and of the
filtered fields. A mismatch fails the read and the replica, like any other damage.

**Test:** `TestReadFailsIfAValueOfItsRowsHasChangedSilently`.

**Cost.** Heap of 0.1% of the files, a second checksum pass at opening, and one block per checked value. In two runs of `BenchmarkReplica` on a loaded host,
a get went from 1.1–1.4 to 1.4–1.8 µs, and a page of 100 keys from 22–36 to 37–42 µs. The change of a search was below the noise.

## Hidden rows

**Symptom.** In package tests, damage could still hide a row, change a count, or hide a key from a delete, since no rejected row was checked.

**Fix.** A query, count or exact search records the values that it reads, and verifies their blocks. For a search of a scalar index, those are the two beside its result. A key lookup verifies a
candidate with another key. A load verifies the keys and tombstones, and a new scalar index its column.

**Tests:** `TestReadFailsIfDamageHidesARow`, `TestWriteFailsItsReplicaIfDamageHidesTheKey`, `TestLoadFailsIfDamageHidesAKeyFromATombstone`, `TestScalarIndexOfDamagedValuesFailsItsReplica`.

**Cost.** In one run of `BenchmarkReplica` on a loaded host, a page of 100 keys went from 46 to 51 µs, a narrow indexed count from 5 to 12 µs, and an unindexed one from 70 to 75 ms. An exact search of
its rows, as in a search iterator, went from 84 to 119 ms.

## Approximate searches

**Symptom.** In package tests, a damaged vector, code, filtered value or tied key hid a row from an approximate search.

**Fix.** A search records each vector, 8-bit row, code, filtered value and tied key that it reads from a file, and verifies their blocks before it answers. Exact searches now use the same record.
A load copies the list offsets to the heap, and verifies what it has derived regions from. The codes are verified whole when their radii are first used, and when a merged index copies them or a field.

**Failed attempt.** The first tests of damaged codes saw no error. Their searches were right: they used the merged index, which is on the heap and was built before the damage.

**Tests:** `TestApproximateSearchFailsIfDamageHidesARow`, `TestSearchFailsIfADamagedKeyLosesATie`, `TestMergeOfDamagedCodesFailsItsReplica`, `TestCopyOfADamagedColumnFailsItsReplica`.
`TestHitsDependOnlyOnRecordedBytes` erases every byte that a search has not recorded, and expects the same hits and work. `load_damage_test.go` fails without any one check of a load, except the second one of the positions, which the codecs have just verified.

**Cost.** Each reranked row costs the checksum of a 4 KiB block. `BenchmarkCase` of `test/searchbench`, median CPU µs of all shards in four alternated runs on an overloaded host, which
raises the price of memory reads:

| Search | Before | After |
| --- | --- | --- |
| A million rows in 6 shards | 1,090 | 1,760 |
| k = 100 | 1,860 | 4,040 |
| Filter of 0.1% | 880 | 2,370 |
| Filter of 1% | 1,680 | 1,870 |
| Filter of 10% | 3,230 | 3,830 |
| 4,000 rows | 300 | 560 |

Blocks now have 256 bytes, which costs less: see [BUG-319](bug-319-saturated-host.md#the-cost-of-a-search).

A load under the inner product, or with regions, reads the vectors once more. That and the cost of a merge were not measured.
