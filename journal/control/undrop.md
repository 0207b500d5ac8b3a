# Undrop

## Problem

`drop_collection` of the collection behind an alias succeeded, and its files were deleted after the grace period of 10 s.

## Options

| Option | Result |
| --- | --- |
| Delay the deletion of `dropped_collection_ids` | Trimming ignores those IDs, so unflushed writes are lost. Holding the trim point for 24 hours would block conversion. A coordinator of the first release deletes them at once. |
| Take a snapshot at the drop | The drop waits for a flush, a restore copies every file, and the files stay in the old format. |
| A new field in the directory | The first release ignores it, and deletes a collection that it finds unlisted. |
| Rename to a reserved name | Chosen. Every release flushes, converts and keeps it, and an undrop is a rename. |

The cost is that conversion rewrites collections that will probably be purged. An operator can purge them first.

The reserved name holds the ID and the previous name, so several drops of one name coexist. The time is in the record,
so that one old or restored object cannot start a purge.

## Owners of the first release

They accept every listed ID, reserved names included. After a drop and a creation of the same name, a proxy with old routing
could have a write acknowledged into the dropped collection, which the first release itself refused. Refusing the creation
would break applications during an upgrade, and purging at every drop would give up undrop when it is most needed. So only
the reuse of the name purges, and only if a barrier has met such an owner.
