# What a query node keeps on the heap for a row

Accepted rows cannot be refused any more, so a structure that grows with their contents must not be on the heap. A refusal only makes a load repeat for ever.

## Paddings

[BUG-2310](../bugs/bug-2310-added-defaults-end-query-nodes.md) repeated each added default for each row.

| Option | Result |
| --- | --- |
| Admit the padding against the budget | Rejected: a field cannot be dropped, so the shard would never load. |
| Map one file per distinct default | A prototype passed the case on query nodes. It needs a disk, a lifetime for shared mappings and verification, and leaves the unflushed rows, which append to a padding. |
| A constant column | It covers segments, but not the unflushed rows, whose later values differ. |
| **A repeated first row** | Chosen. `max(row - RepeatCount, 0)` is the stored row, so the column stays appendable, and its accessors stay inlined. Six places that read a column's arrays had to change. |

## Term indexes

[BUG-2312](../bugs/bug-2312-sparse-merge-blocks-replicas.md) needed the indexes of a merge's inputs and outputs at once.

| Option | Result |
| --- | --- |
| Drop the view and load from nothing | Rejected: both replicas would do so together. |
| Smaller merges | Rejected: the index would still bound the data of a node by its heap. |
| Move only the postings to a file | A prototype passed the case, without verification. With hashed indices, the dictionary is the larger part. |
| **Move the postings and a dictionary without pointers** | Chosen. The existing resident ranges keep a searched index in evictable memory, where it needs no checksum. |

## Unflushed rows

[BUG-840](../bugs/bug-840-reads-without-a-flush.md) and BUG-842 had accepted rows that the heap could not hold, or not in one array.

| Option | Result |
| --- | --- |
| Credits from the replicas to the log's owner | Not built: a paused replica would stop writes, or else be left behind as today. |
| Always keep large columns in files | Rejected: every search of fresh rows would compute checksums, and every write would reach the disk. |
| Paged columns | Rejected: filters read a column as one array, and the pages would still be on the heap. |
| **A file per large column, once memory is short** | Chosen. The file is mapped once, with 4 GiB of address space, so an append moves nothing. |

The mapping is shared and writable, so the code that appends rows is unchanged, and `RLIMIT_DATA` does not count it. Zeros are written through the descriptor first, which makes a full disk an error. A file system that copies on write can still fault, and the replica is then loaded again.
Each snapshot has the checksums of its complete blocks of 4 KiB, and its own for the incomplete one. Keys stay on the heap, because the key index compares them without a verification, and a damaged one would leave two live rows.
