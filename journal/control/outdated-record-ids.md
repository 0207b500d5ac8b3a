# IDs after the repair of an outdated record

A repair may have to continue from an outdated record. Each ID that a lost version has allocated is then free again, although rows and running nodes have it ([BUG-3023](../bugs/bug-3023-repaired-record-reuses-ids.md)).

## Options for the schema

Only the last two were built. The others were rejected by reasoning.

| Option | Result |
| --- | --- |
| Skip the lost IDs, as the finder proposed | It loses rows. Each partition ID up to `last_partition_id` that is not listed counts as dropped. Columns are a prefix of the schema's fields, so a row with a lost field cannot be decoded at all. |
| Derive placeholders from the segments and the log | They have no names, defaults or drops, and do not say which column is the partition. |
| Refuse schema changes after the repair | No ID is reused, but the rows with a lost field stay unreadable, and the repair reports success. |
| An immutable object for each schema | What rolls back two objects, such as a lagging replica of the bucket, also lacks a third. |
| Refuse the repair | Built. Alone it leaves no way to the rows in a bucket without versions. |
| A copy of the record in etcd | Built. etcd already has the revision that reveals the damage. |

Beside each revision, etcd has the sum of the schema's epoch, its last partition ID and the number of splits, which every schema change and split raises. A copy is used only if it has that sum, so an outdated copy leads to the refusal.
A leader of 0.7.0 stores no sums. The repair then needs the directory's epoch, and refuses any record with partitions, because a further partition leaves the epoch as it is.

## The other counters

| Counter | After a repair |
| --- | --- |
| A record's revision | The time in milliseconds, as before |
| The revision of a row removal | The same. A replica ignored each removal up to the lost revision. |
| Database IDs | They continue from the time too. Clients only display them. |
| The gate's proposal number | It exceeds the one that the proposing leader has seen. Only running nodes compare it. |
| Collection IDs, coordinator epochs | Unchanged: the bucket's objects and the directory show them. |
| Shard IDs | The copy has them. The first version relied on the sealed manifests, which garbage collection deletes ([BUG-3203](../bugs/bug-3203-repair-abandons-split-shards.md)). |
| Codebook, segment and snapshot IDs, loss marks | Unchanged: they are random. |

## What remains

If etcd lacks the later revision too, because it was replaced or was down, only the directory's epoch reveals the rollback. The loss of a further partition's creation is then silent (BUG-2807).
