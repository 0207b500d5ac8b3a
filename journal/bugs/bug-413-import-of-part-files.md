# BUG-413: import refuses part files if the first is empty, and its memory is not bounded

**Finder.** An independent tester (a model) of the operator's tools.

| Symptom | Cause | Fix | Test, which failed without it |
| --- | --- | --- | --- |
| `--create` found no vector column in Spark's empty `part-00000`. | The schema came from the first file. | It comes from the first that is an export or has a row. | `TestSchemaIsInferredFromTheFirstFileWithARow` |
| A file of 15 MiB took 2.5 GiB. That file was not kept; one of dictionary-encoded strings shows the growth. | The rows of a chunk followed from their stored size. | A chunk is decoded 256 rows at a time, until their decoded size reaches its limit. | `TestChunkOfDictionaryEncodedStringsIsBoundedByItsDecodedSize` |

**Cost.** Not measured.
