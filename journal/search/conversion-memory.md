# Memory of version 2 files, and the headroom of conversion

## Problem

Version 1 stores a column in its in-memory layout, so a replica maps it. Version 2 is Parquet: a length precedes each string,
booleans are bits, and nulls have no slot. Its reader decoded such columns to the heap. With 200,000 strings of 2 KB, a query node
went from 12 to 396 MiB during conversion, and under a limit of 350 MiB every replica crashed in a loop after rollback had ended.
Version 2 tombstones were also decoded whole before their merge, and the writer built each page beside its output buffer.

## Options

Only the last was built; the others are computed.

| Option | Heap per row | Cost |
| --- | --- | --- |
| Read strings in place, and decode the rest to the heap | 4 per string, 1 per null flag or boolean, 8 per number with nulls | Still above version 1 |
| Read Parquet's layout everywhere | A rank structure per nullable column | A rank lookup in every access, and second paths in the filters |
| Write every decoded column to the cache disk | 0 | Doubles the disk and the writes of text |
| Strings in place, the rest in an unnamed mapped file | 0 | An addition and a minimum in `Column.Bytes`; the first row's bytes on disk |

The unnamed file needs no format, cleanup or trust after a restart: each load writes it again. Tombstones are streamed into their
merge, which needs no file.

In `BenchmarkReplica`, version 2 went from 51.5 to 40.0 bytes of heap per row, and version 1 has 40.0. Reads allocate as before.
Their times varied by a factor of two in both directions on an overloaded host, so they show neither a gain nor a loss.

The first version of the test per type failed by a constant 44 KB. That was the first poll of the memory limit, which only a version 2
segment triggers. The merged index also chose the fields to copy by `len(Data)`, which now includes the lengths.

## Headroom

A limit on concurrent tasks cannot help a node that has no room for one, and a pause after an allocation has failed is too late. So
nodes report what they have, and the leader admits each task against an estimate, with no state beyond the running tasks.

- Disk, twice the input: 768-d outputs are 1.25 times their inputs, and decoded columns are at most their version 1 size.
- 96 bytes per row: a load of 50,000 rows with one scalar index allocates 22 to 56 bytes per row, garbage included.
- The merged index is rebuilt beside the old one, so a replica needs its size once more.

Usage is anonymous memory. A control group's own counter includes the page cache, which fills any limit. `RLIMIT_DATA` is compared
with `VmData` less the runtime's free pages, because the runtime never unmaps, and conversion would otherwise never resume.
`automemlimit` finds the control group's limit, in nested groups of both versions.

With `RLIMIT_DATA` of a running query node lowered to 10 MiB above its `VmData`, conversion of 1.5 million rows waited with "22 MiB of
available memory, and needs 59 MiB". It finished after the limit was lifted.

## The resulting rules

A merge, a rewrite or a training starts only on a worker that has the memory for it. A conversion also needs room on every replica.
Otherwise the task waits, and the status names a node with the available and the required amount. Raise that node's limit, or add a node.

| Resource | Required |
| --- | --- |
| A worker's memory (Linux only) | 32 bytes per row and tombstone, the tombstone files, and five segments. A training needs its sample and up to 192 MiB. |
| A replica's memory, for a conversion | 96 bytes per row and tombstone, and one copy of the shard's merged index |
| Memory that stays free | A tenth of the node's limit. For tasks other than conversions, at most 128 MiB. |
| Cache disk | For a conversion, twice the input. For another task, inputs that the disk cannot hold count as memory. |

A worker that lacks the memory for a merge writes segments of down to an eighth of their size. While a merge still does not fit, the shard's smaller merges
continue, a client's `compact` stays incomplete, and debt can refuse writes.

The limit is the lowest of the machine's memory, the control groups and `RLIMIT_DATA`. Mapped files do not count as used.
