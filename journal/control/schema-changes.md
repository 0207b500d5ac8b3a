# Added fields, partitions and TTL

Shops add a field, drop a season's partition and expire sessions while they serve. A rewrite of 6 TB for each was not acceptable.
[The guide](../../docs/guide/schema-changes.md) has the behavior.

## Storage

A schema only gains fields, so a stored row has a prefix of its columns, and readers pad it. Paddings of one value share their memory. A file with more columns than its
reader knows means "reload the schema". A row's partition ID and write time are hidden added fields, so records, segments, splits, snapshots and backups needed no new format.

The design filtered every read by the live partitions. Replicas instead mark the rows of dropped partitions, and those below the stored cutoff, as deleted. Plain searches then have
no filter, and counts and BM25's statistics are exact. Only a rewrite omits such rows. A flush that omitted a row's tombstone would restore the key's older row, and a repair needs a
repeated flush to give the same bytes.

## The epoch

A change swaps the record, then raises the epoch in the directory, and then runs a barrier. The next change first completes these steps, and so does the leader in the background.

| Interleaving | Rule |
| --- | --- |
| An outdated proxy merges a partial upsert without the new field | Owners refuse appends of an earlier epoch |
| The same between the two swaps, which the design had missed | Replicas refuse strong reads of another epoch |
| An outdated proxy writes into a partition that was dropped and created again | The drop raises the epoch, and IDs are not reused. Only the first creation raises it |
| One log of a write has passed the barrier and another has not | A logged part exempts the others, except in a resend that names a partition |
| A partly logged partial upsert conflicts after the change | It reads its other rows with the new schema |
| A resend crosses the change | Its ID hashes what the client sent, without hidden columns and padding |
| A search iterator with the output `*` crosses it | Padding adds nothing to a fingerprint. The first version expired the iterator, which Node takes for its end |

`segue-dev verify --features` compares two collections with a model while it changes their schemas under faults, with partial upserts through every proxy. It detects wrong
padding and wrong merges. It first missed a build without the first two rules in five seeds: all proxies receive a schema within milliseconds of each other, and a pause or a partition
also stops a proxy's writes. The fault `leader-partition` cuts a proxy off from the coordinators only. That detected the build in one of three seeds, because half of the changes waited at that proxy.
With the field added through every proxy, and a partial upsert through each right after the write, it was six of six. Unit tests of `wal`, `query`, `writepath` and `coordinator` force those interleavings.

## Expiry

[The cluster time](cluster-time.md) has replaced this design. Reads filter by the proxy's clock, so expiry is prompt. Removal follows a stored clock that advances at most 10% faster than the leader's monotonic time, so a jump ahead erases nothing at once.
The first version also let that clock follow a jump back, after which removal would have paused for ten times the jump.

## Measurements

One query node and one proxy, 128 dimensions, a store without latency, and a busy host. Calls are medians of five. Search CPU is per vector at 16 probes, from one run with a noise of about 25%.

| | 5,000 rows | 600,000 rows |
| --- | --- | --- |
| Add a field, gRPC / REST | 56 / 44 ms | 34 / 30 ms |
| Create a partition | 40 / 50 ms | 26 / 24 ms |
| Drop a partition of 1.7% of the rows | 41 / 34 ms | 24 / 28 ms |
| Set a TTL | 34 / 30 ms | 31 / 22 ms |
| Search before any change | 135 µs | 205 µs |
| With 10 added fields | 135 µs | 190 µs |
| Of one partition, of the default one | 120, 175 µs | 175, 180 µs |
| With a TTL | 150 µs | 220 µs |

## Limits

- Live rows are removed if the clocks of both the leader and the calling proxy are ahead when a TTL is set again. While only the leader's is ahead, a row can be removed up to a tenth of the TTL early.
- An unkeyed delete by key that names `_default` gets another ID if it is resent across the creation of the first partition.
- `AlterCollectionSchema` answers `UNIMPLEMENTED`, on which pymilvus 3 calls `AddCollectionField`.

## What an independent test found

A tester (a model) lost a response, changed the schema, rewrote the rows from another client, and let pymilvus resend. Inserts and partial upserts were safe. **Deletes removed the newer rows** in three ways, because a delete
by filter was identified by its compiled filter:

| Change between the attempts | What changed in the filter | The identity now |
| --- | --- | --- |
| The partition is dropped and created again | Its ID | The partition's name |
| The first partition is created, and the delete names `_default` | A delete of keys became one by filter. | The filter alone. A possible resend also looks for the delete of keys. |
| A dynamic key becomes a field | A JSON path became a column. | The filter as the schema without added fields compiles it |

The author had seen the second case, and taken it for a harmless change of an ID. The tester also found that a TTL which is dropped and set again, after a fast clock was corrected, moved the expiry clock below the cutoff.
Every new row then vanished at once. That clock now never goes back.

## Two later fixes

**A TTL that was set again** started the expiry clock at the leader's time, so a clock that was an hour ahead removed an hour of live rows. The proxy now sends its time, as metadata, because the request's hash identifies a resend.
The expiry clock starts at the earlier reading, and rows without a write time get the later one.

| Rejected | Reason |
| --- | --- |
| Keep the expiry clock running without a TTL | A record swap for ever, and a restored snapshot would lag for ten times its age. |
| Remove nothing until one whole TTL of monotonic time has passed | It trusts no clock, but rows that reads had omitted would return if the TTL were dropped meanwhile. |

**A keyed REST write** whose dynamic key had become a field was refused as other content, or as invalid if the types differed, although it was applied. Before it returns such an error, the proxy now decodes the rows
for the schema before each recently added field, and looks for that request ID. Hashing the JSON text instead would have changed the IDs between releases.
