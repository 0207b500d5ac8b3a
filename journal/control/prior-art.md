# How production systems upgrade, and what Segue takes from them

These notes come from a survey of source code and manuals. No figure here was reproduced.

## The problem

A rolling upgrade mixes two binaries for minutes and two data formats for hours. Three things go wrong in
shipped systems: a new node writes something that an old node must read; the conversion takes the storage
bandwidth that searches need; and a file is deleted while something still refers to it.

## What others do

| System | Approach | Weak point |
| --- | --- | --- |
| Milvus 2.5 to 2.6 | New nodes write the new segment format at once. Old log records are adapted on read. Conversion is a compaction policy, limited to 3 tasks in 2 minutes. | Only the deployment order protects old readers. The manual expects failed writes and a pause in flushing, and has no rollback. The limit ignores bytes and latency: about 64 hours for 2 billion 768-d rows. |
| CockroachDB | A stored cluster version, apart from the binary's. A fence step precedes each real step, so a joining old node is either counted or refused. | None for our purpose; it is the model for the gate. |
| Kafka | Brokers register a range per feature. Finalization checks all of them and has a dry run. | No downgrade across a metadata change. |
| Pebble | A marker that only rises; each value maps to the file formats that may be written. | Old binaries are excluded as soon as it rises, before any new file exists. |
| Delta Lake, Lance | Separate reader and writer requirements stored with the table. | Lance removes files by age and knows nothing of running readers. |
| Qdrant, Weaviate, Vespa | One minor version at a time, with replicas for availability. | With one copy, Vespa returns partial results during a restart. |
| Elasticsearch | Allocation is switched off around a restart, so no data moves. | The operator has to remember to do it. |
| SlateDB, Woodpecker | A new log writer creates the next object to fence the old one. | The fence stops working once garbage collection deletes it. |

## Decisions

- **An explicit gate** (CockroachDB, Kafka), but the point of no return is the first new-format write and not
  the operator's command. Until then new binaries write old formats, so rollback is only a restart.
- **Ranges and capabilities, not release numbers.** A coordinator of either generation can place work on nodes
  of both, so the restart order cannot cause a wrong answer.
- **Conversion is a compaction trigger** (Milvus), limited in bytes by a feedback controller and not in tasks.
- **Old log records are adapted on read** (Milvus), and the adapter needs no metadata beyond the schema.
- **Garbage collection follows references** (Pebble). Age is only a margin.
- **Fences are never deleted**, and a trim point is stored before any chunk is (the SlateDB hazard).
- **A planned restart moves no data** (Elasticsearch), without an operator step: a drain permit holds the placement.
- **An unknown version is its own error**, distinct from corruption, and stops the shard. Skipping a record, as
  Prometheus does in replay, could lose a delete.
