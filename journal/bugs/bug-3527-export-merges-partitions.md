# BUG-3527: an export merges partitions, and omits masked dynamic values

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** After an export and an import, every row was in `_default`, and the dynamic values that an added field masks were gone. The export only printed a notice.

**Cause.** A read of whole rows returns neither.

**State.** Open. The attempt below was reverted before any release, and is in [a patch](bug-3527-export-merges-partitions.patch).

**Attempt.** A file of a collection with named partitions has the column `$partition`, and its definition lists them. The import writes each row into its partition. A masked value becomes the dynamic key `$masked.NAME`.

| Option | Why not |
| --- | --- |
| Refuse an export of several partitions | Separate exports omit a row that moves between them, and there can be 1,024. |
| An output field for the partition | It is a new feature of the protocol, and an earlier proxy would take it for an absent dynamic key. |
| Read the rows, and then each partition's keys | A moved row would get its old values with its new partition. |
| Restore a masked key under its own name | The cluster refuses a dynamic key that names a field. |
| Fail if the first named partition appears during an export | `TestEachCallHasOneOrderWithEachCatalogChange` requires that export to succeed. It starts again instead. |

So a page reads its keys from all partitions, and then whole rows from one partition at a time. It repeats that for the keys that it has not found and that still exist.

**Remains.** Masked values are a second read, so a row that is replaced between the two has its old values without the masked one. An import of an earlier release takes `$partition` for a dynamic key, or refuses it.

**Tests of the patch.** `TestExportAndImportKeepPartitions`, `TestExportFollowsARowIntoAPartitionThatItHasRead`, `TestExportContinuesAfterAPageWhoseRowsWereDeleted`, `TestExportStartsAgainAfterTheFirstNamedPartition`,
`TestLastRowOfAKeySelectsItsPartition` and `test_copy_has_the_partitions_and_the_masked_values`.

**Cost.** Each page needs up to one read for each partition, and one for each masked key. The import sends a request for each partition of a chunk. Other collections need no more calls.
In one run on a shared machine, 100,000 rows of 32 dimensions were exported in 0.7 s from one partition, and in 1.6 s from 100. Their import took 5.8 s with the creation of those, and 0.6 s merged.
While two writers moved rows between the 100, an export had each key once, with the values of its partition.

**Why it was reverted.** An independent tester (a model) found four faults in 12 minutes, of which three take only plain use. The old behaviour is documented, and prints a notice.

| Fault | Idea |
| --- | --- |
| A file without its definition, such as a filtered copy, put every row into `_default` with the dynamic key `$partition`. An export of that collection could not be imported. | Honour the column by its name. |
| During a backfill of the added field, 34 to 159 of 20,000 rows had neither value. | Read such a row again. |
| With 1,000 interleaved partitions, an import took 156 s instead of 2.5 s. | Buffer each partition across chunks. |
| A row within 8 bytes of the 64 KiB limit could not be imported. | A column of its own. |

**Test.** `TestKnownBugExportOmitsThePartitionOfARow`.
