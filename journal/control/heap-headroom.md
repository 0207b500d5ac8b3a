# Heap headroom

## Problem

A proxy, or a query node with small shards, has a few MiB of live data and allocates tens of MiB per second, so Go's default collects
many times a second. A 32 MiB ballast cut a proxy's CPU by 22% ([proxy-read-path.md](../search/proxy-read-path.md)). A ballast in every role would
let each idle process fill it with garbage, and an idle process must stay under 60 MiB.

## Choice

After each collection, a server sets the GC percentage so that the headroom lasts 2 s at the allocation rate since the previous one,
between the default and 128 MiB. It at most doubles per collection. An idle process keeps the default, and a busy one that becomes idle
returns to it at the runtime's next forced collection, within 2 minutes.

## Measurements

Against the ballast in the proxy alone, the mean CPU time did not change beyond the noise:

| Load | Ballast, CPU µs per search | Headroom |
| --- | --- | --- |
| Saturated, 1 shard, all servers | 116, 119, 137 | 123, 93, 125 |
| 2,250 searches/s, 6 shards, query nodes | 699, 637, 664 | 674, 637, 692 |

It is kept as one mechanism for all roles that has the ballast's gain without its cost at idle. The price is memory under load: up to
128 MiB of garbage per process.

## Large heaps

In the [load of 101 million rows](../measurements/hundred-million-rows.md), a query node with 15 million rows had 1.9 GB of live heap, a goal of 4.1 GB, and
5.8 GB of anonymous memory. Nine tenths of the live bytes were codes, copied columns and scalar indexes, which have no pointers. So above 512 MiB, garbage is now limited to
512 MiB or a quarter of the live bytes. The gain and the cost of the more frequent collections were not measured at that size.

That limit later became 128 MiB, the same as the largest headroom. In one conversion of 250,000 768-d rows with each limit, the two workers peaked at 748 and 902 MiB instead of 1,231 and 1,154. Their CPU times were
4.7 and 4.6 s against 4.6 and 4.1, and those of the query nodes 5.2 and 5.2 against 4.9 and 5.2. The cost under searches was not measured by itself.

## The resulting limits of a query node

A node's memory limit is the lowest of its machine's memory, its control group's limit and `RLIMIT_DATA`. The heap's limit is 96 MiB less.
To share a Linux machine without control groups, set `SEGUE_MEMORY_LIMIT_FILE` to a file that holds a lower limit in bytes. The node reads it each second; the kernel does not enforce it.
`RLIMIT_DATA` also counts the free parts of a fragmented heap. Under it, garbage, indexes and unflushed rows leave a quarter of the heap's limit to them; loads do not, so it can still end a node whose loads often wait.
An import has passed at an `RLIMIT_DATA` of 600 MiB, and can end a node at 300 MiB.
The node's log and `seguectl status` show a load or a write that waits for memory. Raise the limit, add a query node, or drop a collection.

| Use | Limit | At the limit |
| --- | --- | --- |
| Results above 128 KiB, until they are sent | 256 MiB, and 128 MiB for one proxy | Further large reads wait, until their deadline. |
| Unflushed rows, with their vector indexes | A quarter of the memory limit above 384 MiB, and at least 32 MiB | At three quarters of it, the node requests flushes of its largest collections, enough to return to half. Above it, each replica with more than an equal share requests a flush and counts as lagging, so that writes are refused. It still applies the accepted ones while the heap has room. |
| Growth or copy of a shard's unflushed strings, JSON and arrays, above 16 MiB | Under `RLIMIT_DATA`, 1.5 times the new size and 64 MiB must be unmapped, or the heap must have room for five times that size. | A write waits for a flush, and further writes are refused. A load is repeated. |
| A load of a manifest | The heap may reach 90% of its limit. | The node drops its node indexes, and the load is repeated. The replica serves its earlier manifest and the log meanwhile, up to the limit of unflushed rows. A load copies the rows that stay unflushed. A first load needs 12 bytes per row; until it fits, the replica serves nothing. It applies tombstones that do not fit at once in up to 64 passes. |
| Node indexes | The heap may reach 40% of its limit. | They are omitted, and tried again every 30 s. Reads are slower, and approximate results can differ between replicas. |
| Log records that wait for replicas | A sixteenth of the memory limit above 192 MiB, within 12 and 512 MiB, each for pushes in transit, pushed records, reads from the bucket, and reads from the owners. A read has at least the shard's records of one chunk. Above 4 MiB, an owner sends them in parts. | The records are read later. |
| Resident data | Half of the heap's limit, and three quarters of it together with the heap and its garbage. The machine and each control group of the node keep 12% free, plus what their other processes use, up to 4 GiB. Copying needs 8% more. | The node drops copies, before any load or index is refused. Reads of the rest verify their blocks, and are slower. |
| Files that the cache disk cannot hold | Half of the memory limit | The replica loads no further file, reports the error, and retries. |
