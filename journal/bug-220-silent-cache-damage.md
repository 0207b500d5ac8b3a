# BUG-220: silent damage of the cache disk reaches answers

**Finder:** an independent tester (a model) of the documented limits.

**Symptom.** After bits flipped under a cache file and its pages were evicted, Strong reads returned wrong vectors for up to 7.7 s.

**Cause.** Reads used the mapping unchecked until the next periodic verification of the whole file.

**Fix.** Opening a file keeps a CRC-32C for each 4 KiB. After a read has copied its rows, it checks the blocks of their returned values, offsets and null flags, of the searched vector, and of the
filtered fields. A mismatch fails the read and the replica, like any other damage.

**Test:** `TestReadFailsIfAValueOfItsRowsHasChangedSilently`.

**Cost.** Heap of 0.1% of the files, a second checksum pass at opening, and one block per checked value. In two runs of `BenchmarkReplica` on a loaded host,
a get went from 1.1–1.4 to 1.4–1.8 µs, and a page of 100 keys from 22–36 to 37–42 µs. The change of a search was below the noise.

**Remaining.** Until the next periodic verification, damage can still make a read miss a row, change a count, or hide a key from a delete. Preventing that needs a checksum of every byte that each read
scans, which was not attempted.
