# BUG-2320: string fields exhausted a query node's open files

**Finder.** An independent tester (a model) of the limits.

**Symptom.** With 60 VarChar fields, 80 segments and a limit of 4,096 open files, the nodes accepted no connection, kept further files in memory, and exceeded their memory limit.

| Cause | Fix |
| --- | --- |
| Each decoded column of each segment had an unnamed file, with a descriptor and a mapping, also on workers. | The columns of a segment share one file. |
| Files could take every descriptor. | Beyond 70% of the limit, a file stays mapped and verified without one. Downloads and verifications each take at most 5%. |
| A limit whose file could not be opened counted as absent. | The last measurement stays in force. |
| By reading, nothing bounded the mappings of files, and the runtime ends if it cannot add one. | At 94% of `vm.max_map_count`, resident ranges are evicted, and then an open fails with an error that names the setting. |

**Tests.** `TestDecodedColumnsOfASegmentShareOneFile`, `internal/storage/filecache/resources_linux_test.go` and `TestLimitsRemainWhileNoFileCanBeOpened`. In the finder's case, each node had 240 descriptors for 118 cached files, and under 200 MiB.

**Cost.** A file without a descriptor has no lease, resident copy or direct read. A node at the limit of mappings loads no further manifest until an operator raises it, which needs no restart.
