# BUG-3527: an export merged partitions, and omitted masked dynamic values

**Finder.** A review (by a model) of the documented limits of 0.6.0.

**Symptom.** After an export and an import, every row was in `_default`, and the dynamic values that an added field masks were gone. The export only printed a notice.

**Cause.** A read of whole rows returns neither.

**Fix.** A file of a collection with named partitions has the column `$partition`, and its definition lists them. The import writes each row into its partition. A masked value becomes the dynamic key `$masked.NAME`.

| Option | Why not |
| --- | --- |
| Refuse an export of several partitions | Separate exports omit a row that moves between them, and there can be 1,024. |
| Refuse an export with masked values | Its user would first have to rewrite every older row. |
| An output field for the partition | It is a new feature of the protocol, and an earlier proxy would take it for an absent dynamic key. |
| Read the rows, and then each partition's keys | A moved row would get its old values with its new partition. |
| Restore a masked key under its own name | The cluster refuses a dynamic key that names a field. |
| Fail if the first named partition appears during an export | `TestEachCallHasOneOrderWithEachCatalogChange` requires that export to succeed. It starts again instead. |

So a page reads its keys from all partitions, and then whole rows from one partition at a time. It repeats that for the keys that it has not found and that still exist.

**The first attempt** was reverted before any release. An independent tester (a model) found four faults in 12 minutes, of which three took only plain use.

| Fault | Now |
| --- | --- |
| A file without its definition, such as a filtered copy, put every row into `_default` with the dynamic key `$partition`. | The import recognizes the column by its name. Only in JSON Lines whose definition lists no partition is it a dynamic key. |
| During a backfill of the added field, 34 to 159 of 20,000 rows had neither value. | A page reads the masked values before and after its rows, and reads a row again if they differ. A write can only remove such a value, so that ends. No row lacked both in 3 exports. |
| With 1,000 interleaved partitions, an import took 156 s instead of 2.5 s. | The import joins one chunk for each partition, up to 32 chunks or 64 MiB, before it groups the rows. |
| A row within 8 bytes of the 64 KiB limit could not be imported. | The export refuses that row by its key. A column of its own would not help, because the import has no other field for the value. |

**Cost.** Each page needs up to one read for each partition, and two for each masked key. Other collections need no more calls.
In one run on a shared machine, 200,000 rows of 128 dimensions in 1,000 interleaved partitions were exported in 11.3 s instead of 2.6 s, and imported into existing partitions in 6.2 s instead of 1.4 s merged.
An import without `--create` now refuses a collection that lacks a partition of the file. An import of an earlier release takes `$partition` for a dynamic key, or refuses it.

**Tests.** `TestExportAndImportKeepPartitions`, `TestExportFollowsARowIntoAPartitionThatItHasRead`, `TestExportContinuesAfterAPageWhoseRowsWereDeleted`, `TestExportStartsAgainAfterTheFirstNamedPartition`,
`TestLastRowOfAKeySelectsItsPartition` and `test_copy_has_the_partitions_and_the_masked_values`. The four faults have `TestFileWithoutADefinitionKeepsItsPartitions`, `TestExportHasOneVersionOfARowThatLosesItsMaskedValue`,
`TestInterleavedPartitionsShareRequestsAcrossChunks` and `TestExportRefusesAMaskedValueThatNoImportCouldWrite`.
